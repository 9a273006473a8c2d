# B401: `up --port` left the peer ports where they were

Found by a tester of deployment, in the review of 0.3.0.

## How it showed

Of two folders that had begun on the default port, only one could run at a time.

## Cause

The peer addresses were fixed at the first run.

## Fix

`up` moves them in the coordinator before it starts the nodes, while it holds their folders' locks. A draft of its list of members lets the next run finish a move that was cut short.

## Test

`tests/bugs/operations/up_keeps_old_peer_ports.py`, which fails on 0.3.0.

## On the way

The first draft used the nodes' own way to change the metadata. That declines a coordinator that was copied, so a copied folder on a new port would have waited for ever. The move leaves the mark of the copy in place.

## Cost

None.
