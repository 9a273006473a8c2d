# B32: a leader that cannot open connections keeps its role

Found by the review of a240445.

## How it showed

`tests/bugs/failover/leader_that_cannot_call_stays.py` and `primary_that_cannot_ship_stays.py`: no write for ever, and no trouble in `status`.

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

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/sim/defects.rs`, which fails under the mutation `KeepRole`. `a_new_leader_that_cannot_call_gives_way` does too.
`a_node_that_cannot_call_is_waited_for_if_it_has_the_only_copy` loses a write under `PassOverAnyLog`. The random runs now leave defects in place as well.

## Cost

Reports have five new fields, in version 7 of the peer protocol. If it is all the backups that take no connections, the leader is blamed wrongly, and gives way in vain.

## What remains

Nothing known. Reports and checkpoints have been called back for since [B91](091-not-heard-after-restart.md).

## Attack

No lost write or second writer was found. In 20,000 random runs a leader cut its first record 182 times, and a log was passed over 1,067 times.
A watermark or a dissent names only a committed record, which a leader that never asked to take office has not made.
A rebuild's copy now travels beside the log, and neither starves a backup nor hides that it is starved. Both of these are by reading. But:

- If the primary died, and only a backup that could not call had the newest writes, the cluster waited for ever. And a primary with one working stream left the other
  backups refusing reads. `tests/bugs/failover/only_copy_cannot_call.py` showed both, as `backup` and `primary`. Now a sender whose call fails asks to be called back
  (`cluster/src/callback.rs`), and both recover in under a second. That also covers backups that all refuse calls, as long as they can make them.
  A primary that can call nobody then hands over by an ordinary switchover. At first two failing calls were enough, but the role then went to and fro between two sound nodes.
  The tests are in `crates/cluster/tests/cluster/callback.rs`.
  The state machine does not know who called, so the simulator's `CannotCall` now stands for a stream that neither end can open.
- An idle primary gave way needlessly if one backup had long got nothing, and the other paused: only a new commit lifted the blame.
  `an_idle_primary_is_not_blamed_for_one_backup_that_gets_nothing` failed before.

Version 7 of the peer protocol gains a note and a kind of call. A stream that cannot be opened at all is given up a second later than it was.

A second review attacked those mends. With TLS and under load, eight streams were called back for, with no lost write and no growth in threads or sockets.
By reading, a call back passes the usual handshake, and a stream names its receiver's incarnation, so a stranger or an old process gains nothing. But the handover was a new way to an outage.
If every node's lookups failed, and two streams broke, the primary gave up its one working stream for a successor that could open none, and no election succeeded.
Now a peer counts only if it has called since the calls to it began to fail, and since this node's last good call. `only_copy_cannot_call.py all` failed before, and passes.
