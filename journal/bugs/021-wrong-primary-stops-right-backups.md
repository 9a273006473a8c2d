# B21: a wrong primary stopped the right backups

Found by the review of a240445.

## How it showed

In `tests/bugs/digests/wrong_primary_stops_right_backups.py` a backup with a wrong value is elected. In the scene `rotten_memory` of `tests/promises/spot_checks.py` the primary goes wrong itself.
Either way all the right nodes stopped, and the wrong one served alone.

## Cause

The primary was always the reference for change digests, since backups that agree may share a bug in replay.

## Fix

A change digest follows from the log alone, so the log is now the reference (`cluster/digests/disputes.rs`). A node whose digest differs from any other's works it out again from its log on disk,
with a plain map and no store (`store/checkpoint/audit.rs`), and announces the result. That counts once a second calculation has given the same, so an auditor with bad memory condemns nobody.
Whoever differs from it is wrong and is rebuilt, once. A vote on what the primary replayed would have mended only the first half, and not with two nodes.

A checkpoint's log is kept until its digest has matched. If it is gone everywhere all the same, the old rule holds. A primary whose changes differ is no reference for the state either.

## Test

`a_primary_that_goes_wrong_is_found_out_by_the_log` and `a_wrong_backup_that_is_elected_is_found_out_by_the_log` (cluster) fail without audits. `digests/tests.rs` has the rules.
The store's model test checks the audit against every checkpoint's digest, with clears and wipes, in one pass and in many.

`when_the_primary_is_the_wrong_one_an_operator_can_rebuild_it` relied on this bug to stop the backups, and now does that with a tied vote. `rotten_memory` now requires the right nodes to serve, with no operator.
The scripts of B22 and B23 set their scenes with this bug too: see their entries.

## Cost

Nothing is audited while digests agree. A dispute costs each node one core and a 32nd of its memory, for as many readings of that checkpoint's log as that memory requires.
An audit of 750,000 objects took 1.9 s on a busy machine. At that rate the largest checkpoints would take about a minute; that was not measured.
The log is trimmed a little later. Protocol: version 7.

## What remains

What a primary has worked out from a wrong value is in the log, and stays. Wrong data at rest is still put to a vote, in which a tie goes to the primary.

## Attack

An audit that was wrong in itself would condemn every node. So a trial build audited every checkpoint under the load of B19's attack: all 788 audits gave the checkpoint's digest.

A wrong backup that was elected served until the audit ended, though it had only replayed those writes, like the two that agreed against it. It now stops at once.
`wrong_primary_serves_during_audit.py elected` failed before that. The same for writes that the primary ran itself is B89.

With the log gone from every node, the primary is still the reference for what it ran. And a tied vote on data at rest still goes to the primary: with no log, and as many witnesses
on each side, no node can know which is right, and to stop both sides would stop the right one.

`rotten_memory` is stricter than it was. `when_the_primary_is_the_wrong_one_an_operator_can_rebuild_it` still has three suspect backups and rebuilds the primary, and now also checks that no other node is rebuilt.

A second review found that this could stop every node. With the log gone, the backups that differed from the primary were stopped. If it was then restarted and elected again,
it took what it had run for replayed, and those same backups outvoted it. Nodes that have been stopped no longer count towards the two.
`backups_that_have_been_stopped_do_not_outvote_a_primary_that_is_elected_again` failed before that. It was not staged on processes.
