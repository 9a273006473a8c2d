# B711: a primary that was replaced serves again after a rollback of etcd

Found by reading the rules for rollbacks. 0.3.0 has it too.

## How it showed

Of four members, d was down, and the primary a was frozen and cut off. b and c elected a new primary, saved 100 writes, and lost power. etcd's disk was put back. d started, and a woke.
a added d to its sync set, got a lease from it, and served and acknowledged writes without the 100. No disk was lost.

## Cause

Only elections checked whether the coordinator may have gone back. A leader never gave up its role for want of a lease, and took on any backup.

## Fix

By [the fault model](../decisions/fault-model.md), a leader that has been out of touch passes an election's test before it feeds a restarted node or changes its sync set. It steps down if it cannot for 5 s.

The first form of that still lost the writes in two of five runs. Reports that b and c had sent just before the cut lay in a's sockets, and it read them on waking as if they were new. So a report now counts only if it is recent: see [B730](730-old-report-vouches.md).

## Test

`tests/bugs/data_loss/replaced_primary_resumes.py`. With `queued`, the cut comes 0.3 s after the freeze, so that such reports are waiting. Both cases lose the writes on `9608effa`.
