# B622: another cluster at a removed member's address ended a follower during an outage

A lead of a tester of archives, by reading.

## How it showed

The cluster was down for 20 s, and the follower exited with "another cluster".

## Cause

It kept every address that it had heard of, and any refusal among them ended its wait.

## Fix

A refusal does not count from an address that the cluster has stopped listing. It is still asked, since a node that has restarted lists no address for a member that is down.

## Test

`follower_asks_former_member.py`, which fails on the build before.

## Cost

None.
