# B364: one lost SYN makes HAProxy close every connection to the primary

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

One packet of one new connection was dropped, and 20 writers and a subscriber lost theirs.

## Cause

`timeout connect 1s` ended just before Linux sent the SYN again, and one failed call marks a node down.

## Fix

The limit is 5 s, which allows two more tries. A refused call still marks the node down at once, and the health checks still find a silent one in 1.5 s.

## Rejected

Allowing several errors. A node that has died may be back as a backup before that.

## Test

`one_lost_packet_drops_all_clients.py`.

## Cost

None.
