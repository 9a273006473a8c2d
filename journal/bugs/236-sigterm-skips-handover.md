# B236: on SIGTERM a primary gives up its handover at the first refusal

**Open.** Nothing is lost.

**Found by** a tester of the operator's tasks.

**How it shows.** Four nodes, eight clients that write, and SIGTERM to the primary. It exits after about 0.15 s without a handover in two cases:

- Another command is waiting on it, such as `switchover --to` a member that is down. Writes in flight get `-UNCERTAIN` or a closed connection, and there is no primary for 0.7 s. 5 times in 5.
- A backup has just died, and the swap that drops it from the sync set is not done. 5 times in 8. In 2 of those the primary left before the swap, so the two sound backups could elect nobody while both nodes were away.

**Cause.** `hand_over_to_any` in `crates/cluster/src/node/mod.rs` asks once for a switchover, and takes `Busy` and `NoBackup` as final. There is no successor while the sync set has an unhealthy node.

**Why it is open.** No fix was tried. The likely one is to abandon the waiting command, unless it is a handover that has begun, and to ask again for 2 s while some backup is healthy.
The first half changes the state machine, and needs the simulator. The second changes every stop of a whole cluster: the primary would drop the backups that have gone, and hand over to one that is going.
There was no time left to test either as it needs.

**Test.** `tests/bugs/failover/sigterm_skips_handover.py`, with `busy` and `lost`. Both are expected to fail, and `lost` is a race.
