# B182: after a torn write, a member outside the sync set held up the election

**Found by** a tester, in an attack on the second fix for [B131](131-sound-records-not-found.md), which caused it.

**How it showed.** A power cut tore an unacknowledged write. The whole sync set came back, but a third member could not finish its start: its disk was full, its reads hung, or it was killed every 3 s.
There was no primary until it was stopped, and `status` gave no hint. A member that was plainly dead cost 5 s. No write was lost.

**Cause.** The driver looked for a torn write only in the sync set, but replication waited until every peer was searched or gone. One that is opening is neither.

**Fix.** Unless the log is known to be damaged, only the sync set is searched and waited for (`sources` in `replication/src/node/search.rs`). If the write was confirmed, all of those have had it.

**Test.** `torn_write_waits_for_outsider.py hung`, and `a_torn_write_waits_for_no_member_outside_the_sync_set` in `sim/tests/sim/last_copies.rs`. All three modes of the script had a primary after 1.2 s. `loop` was later deleted: the operator's word came before its restarts, which then never ran.

**Cost.** None. A log that is known to be damaged still waits for such a member, which may have the only copy.

**Attack.** 39 power cuts lost nothing, and had a primary within 2.8 s. Outsiders with full disks or in a crash loop cost 1.2 s.
