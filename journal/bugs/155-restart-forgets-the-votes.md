# B155: an outvoted primary served its wrong value again after a restart

**Found by** the author of the fix for [B151](151-own-audit-ends-the-dispute.md), and staged in an attack on it.

**How it showed.** While the primary was outvoted, both backups were rebuilt. The primary was restarted before its audit had ended, and served the wrong value.

**Cause.** A dispute is saved, but that the node was outvoted in it is not. The stores that could have voted again were gone.

**Fix.** A node starts as outvoted in every dispute that it has saved (`cluster/src/digests/mod.rs`). The ways out are the same: an audit, a node with the same digest, a log that cannot be audited, or `trust`.

**Test.** Mode `restarted` of `wrong_primary_serves_during_audit.py` failed in one run of one before, and passed three of three after.
`a_primary_stays_outvoted_through_a_restart_until_its_audit_has_ended` in `digests/tests.rs` fails without the fix, and also has a right primary go on.

**Attack.** None but the author's runs.

**Cost.** A right node that restarts in a dispute serves no data until its audit ends, unless it hears a node with its digest. It already waited so if it heard one that differed.

A tester later tried eleven ways of restarting the nodes, and the fix held.
