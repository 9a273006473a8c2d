# B134: node-redis never left an old primary that was cut off in one direction

Found by a tester, in the attack on [B114](114-clients-stay-with-cut-off-primary.md).

## How it showed

The primary lost the coordinator, and what it sent on its own calls was dropped in silence. It still heard the others. They elected a successor, and node-redis wrote nothing in the 30 s that were watched, in three runs of three.

## Cause

The node heard every member, so it did not count as cut off. But it could not follow the successor, and so answered `SENTINEL master` with `s_down`. node-redis asks the next Sentinel only after an error.

## Fix

A node also gives the error once, for 0.9 s, it has known of no primary while a member that it hears has been up to date. The wait keeps the error out of an ordinary failover.

## Test

`tests/bugs/clients/stock_clients_cut_off_primary.py redis one-way`, which fails without the fix.

## Cost

None was seen.

## Attack

redis-py and ioredis 5 and 6 also got past the one-way cut, in 1.8 to 4 s.
Four nodes were asked `SENTINEL master` 18,000 times through twelve kills, freezes and switchovers. Only a node that had just started or thawed ever gave the error. Nothing was found.
