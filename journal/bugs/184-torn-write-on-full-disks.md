# B184: a torn write on full disks stopped the cluster

**Found by** a tester, in an attack on the second fix for [B131](131-sound-records-not-found.md), which caused it.

**How it showed.** Another program had filled both disks of the sync set, and a power cut tore a `DEL` at a different block on each. There was no primary, and `status` advised `accept-loss`, though nothing acknowledged was lost.

**Cause.** The search joined the two copies, and could not save the result. It never drew on the reserve, since it must not wait for room.

**Fix.** It draws on the reserve, and still does not wait (`Reserve::drawing_vfs`). It does so only if the reserve would hold the batches twice, since the next start has to append them.

**Test.** `torn_write_on_full_disks.py`, and `a_write_that_may_not_wait_draws_on_the_reserve_and_then_fails` in `cluster/src/reserve.rs`. The restart takes 1.5 s.

**Cost.** A search may use most of the reserve. A node that has found more of a damaged log than it can append then waits for room at its start, as any node does whose reserve is gone.

**Attack.** It held on three full disks.
