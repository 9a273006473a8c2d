# Saturated disks

**Decision, in force: every queue in front of a disk is bounded in time, by the speed that the disk has shown.**
[The engine's writeback](../crates/engine/src/lsm/writeback.rs) holds 0.1 s, and [the uncommitted log](../crates/cluster/src/admission/commit_rate.rs) 0.8 s. Under pressure, a tick admits at most twice the recent rate.
