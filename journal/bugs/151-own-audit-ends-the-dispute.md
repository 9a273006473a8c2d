# B151: an outvoted primary served its wrong value once its own audit had ended

**Found by** an attack on the fix for [B111](111-outvoted-primary-serves-again.md).

**How it showed.** While the primary was outvoted, every backup was rebuilt or emptied. With two nodes that is one. The primary's audit then contradicted it, and it served the wrong value again.
After `rebuild` it did so until the copies had audited themselves.

**Cause.** An audit counts only once a second calculation gives the same, and the backups' digests were gone. A dispute that was audited, and in which nobody differed any more, was dropped.

**Fix.** A node whose own audit contradicts it is suspect if no other original store has a digest there (`cluster/src/digests/disputes.rs`). That survives a restart. A second calculation ends it, or `trust`.

**Test.** Mode `alone` of `wrong_primary_serves_during_audit.py` fails without the fix, and also requires that `trust` ends the outage.
`a_primary_that_its_own_audit_contradicts_stops_though_its_accusers_have_lost_their_stores` in `digests/tests.rs` adds the restart.

**The author's runs** had two and three real nodes. After `rebuild` nothing was served until `trust`. Emptied backups that could replay the whole log had the primary rebuilt, with no operator.

**Cost.** An outage until `trust`, if the only store that is left is one that its own log contradicts.

## Attack

A tester also restarted the primary before its audit had ended, and it served the wrong value: [B155](155-restart-forgets-the-votes.md), mended.
With two nodes and the backup emptied, no wrong value was served, and both were right within 10 s with no operator (one run).
