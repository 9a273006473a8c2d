# B32: a leader that cannot open connections keeps its role

## How it showed

`tests/bugs/leader_that_cannot_call_stays.py` and `primary_that_cannot_ship_stays.py`: no write for ever, and no trouble in `status`.

## Cause

Heartbeats counted as health.

## Fix

One rule for B32 to B35, in `replication/src/node/progress.rs`. Each node reports its ailment. A leader that has one, while two others could go on, names a successor,
and whichever of the two reaches the coordinator raises the epoch. The leader keeps its lease until then.

Here the ailment is that every follower reports 3 s in which it was owed log or a checkpoint, and nothing came. Giving way is not enough, since such a leader's log is the best, and cannot be fetched:

- A candidate passes over that log if the other promises are a quorum.
- A leader that never asked to take office steps down, and cuts its first record. Its epoch can then never take office, so that record was never committed,
  and what is left is the log that it was elected on. A forced leader does not do so.

## Test

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/defects.rs`, which fails under the mutation `KeepRole`. `a_new_leader_that_cannot_call_gives_way` does too.
`a_node_that_cannot_call_is_waited_for_if_it_has_the_only_copy` loses a write under `PassOverAnyLog`. The random runs now leave defects in place as well.

## Cost

Reports have five new fields, in version 7 of the peer protocol. If it is all the backups that take no connections, the leader is blamed wrongly, and gives way in vain.

## What remains

If the primary dies, and the newest writes may be only on a backup that cannot open connections, the cluster waits until that is mended: only the sender opens a stream.
A primary with one stream that still works stays, and the backups that it cannot call refuse reads. `status` says so in both cases.
