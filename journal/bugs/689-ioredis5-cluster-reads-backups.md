# B689: after a change of primary, ioredis 5's cluster client reads from backups

Found by a tester of clients. It is listed in the manual, and not among the known issues. The fault is the library's, and its release 6.2 does not have it.

## How it showed

A client with the default `scaleReads: "master"` that only reads went on through a switchover. About 100 of its next 1,000 reads missed a write that had been acknowledged before them.
That lasted until it wrote or lost a command, through further failovers too. Releases 5.8.2 and 5.11.1 show it.

## Cause

When its idle connection to the old primary closes, the library drops that node and does not ask for the slots again. With one shard it then knows no master, and picks any node.
It has sent `READONLY` to those, so they serve the read, and no `-MOVED` ever comes.

## Fix

None is possible in a node: the connection sends the same bytes as one that means to read from backups. To leave the old primary's connection open would help at a switchover, but not when that node is killed.

One line in the application keeps the library from sending `READONLY`, so that backups answer `-MOVED`. [The manual](../../docs/use/clients.md#clients-for-redis-cluster) gives it.

## Test

`tests/bugs/clients/ioredis5_cluster_reads_backups.py` showed the fault in 8 runs of 8. It passed 8 of 8 with that line on both releases, and on 6.2 without it. Those three are its cases.

## Cost

None. The line is not for clients that set `scaleReads`.
