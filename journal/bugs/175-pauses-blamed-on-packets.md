# B175: a primary's own pauses passed for lost packets

**Found by** a tester who attacked the fix for [B143](143-lossy-primary-stays.md), which caused it.

**How it showed.** The primary's process paused for 0.25 s in every 1.5, and one backup was behind a narrow link. The primary gave way, and `status` blamed its sound network, 5 times in 5. Nothing was lost.

**Cause.** The pauses made every link patchy. The one neglected backup that was to rule pauses out was stale for reasons of its own.

**Fix.** The leader sums its own pauses as backups sum a link's stalls. While they come to half of what makes a link patchy, it does not blame its packets (`reception.rs`).

**Test.** `a_busy_primary_is_not_blamed_for_a_backup_that_trails` in the simulator's `defects.rs` failed without the fix. `tests/bugs/memory/pauses_blamed_on_packets.py` is the tester's script.

**Cost.** A primary that both pauses and loses packets keeps its role, until it loses its lease.

**Attack.** The fix held with four patterns of pauses.
