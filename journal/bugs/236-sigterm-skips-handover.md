# B236: on SIGTERM a primary gives up its handover at the first refusal

**Mended.** Nothing was lost.

**Found by** a tester of the operator's tasks.

**How it shows.** Four nodes, eight clients that write, and SIGTERM to the primary. It exits after about 0.15 s without a handover in two cases:

- Another command is waiting on it, such as `switchover --to` a member that is down. Writes in flight get `-UNCERTAIN` or a closed connection, and there is no primary for 0.7 s. 5 times in 5.
- A backup has just died, and the swap that drops it from the sync set is not done. 5 times in 8. In 2 of those the primary left before the swap, so the two sound backups could elect nobody while both nodes were away.

**Cause.** `hand_over_to_any` in `crates/cluster/src/node/mod.rs` asks once for a switchover, and takes `Busy` and `NoBackup` as final. There is no successor while the sync set has an unhealthy node.

**Fix.** A stop abandons the command that is waiting. A switchover is refused only if no backup is healthy, and otherwise waits for the sync set to be cleaned.
It ends as soon as the last healthy backup has gone, so a stop of the whole cluster is no slower. See [one-handover.md](../decisions/one-handover.md).

**Tests.** `tests/bugs/failover/sigterm_skips_handover.py`, with `busy` and `lost`, and `a_switchover_waits_until_a_backup_that_has_just_died_…` in the simulator.
