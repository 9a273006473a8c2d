# B668: a cut-over exits with 0 from a replica whose link delays everything by seconds

**Found by:** The fixer of B605 foresaw it, and the fixer of B664 staged it.

## How it showed

The master could not be asked, and its link to the replica delayed everything by 5 s. The last 100 writes were missing.

## Cause

A ping that was sent before the last writes arrives after the cut-over has begun, by itself, and is taken for the end.

## Fix

[B664](664-lagging-replica-looks-idle.md) was the first attempt. It caught queues and stalls, and delays of up to 2 s.
No rule that asks only the replica can catch every delay: pings carry no time, and a master answers nothing that its replica sends, so the replica sees just what it would on a prompt link.
So the guess is gone, and a cut-over needs [the master's offset or a marker](../decisions/proof-of-the-last-write.md).

## Test

`tests/bugs/migration/lagging_replica_looks_idle.py` with `delay`.
