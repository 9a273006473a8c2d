# B22: a wrong node that was down during `trust` came back and served

Found by the testers of a240445.

## How it showed

In `tests/bugs/digests/condemned_node_returns_and_serves.py` the wrong primary is stopped, a backup is trusted, and the old primary then starts and serves its value.

## Cause

The verdict reached only the nodes that were up.

## Fix

`trust` first records a *doubt* of every member that it cannot judge, in the coordinator's value. The state machine holds such a node suspect, from its start or from the moment that it learns of it.
Once the node follows a primary it asks for a `verify`. If the sound members all share its digest it goes on, and if none does it is rebuilt; either takes the doubt off the record.

To condemn it outright would have been simpler, but would rebuild a right node that was only down for maintenance.

## Test

`members_that_trust_passed_over_serve_nothing_until_they_have_been_compared` (cluster) has a right and a wrong absentee, and fails without the doubt.
The simulator's `a_store_that_was_away_when_the_others_were_judged_neither_serves_nor_leads` has the fault `Rot`, and catches the weakening `IgnoreDoubt`.

The script set its scene with B21, and so could no longer set it. It now plants the value at rest, and watches the node from the moment of its start. It shows the bug on the old program.

## Cost

An absentee, even a right one, serves nothing and cannot be elected until a `verify` has ended, which every node takes part in. Not measured. If the trusted nodes all fail before that, an operator must trust one that is left.
Format: `doubt` for each member, which may be absent. Protocol: version 7.

## What remains

If the coordinator has no record, and no node that knows of the ruling is up, the absentees cannot learn of it.

## Attack

The wrong node came back, served its value and spread it, if the coordinator was down during `trust` or its value was made anew. The script's modes `no-coordinator` and `remade` showed both.
Now the nodes that are told also save a *ruling* that names the absentees (`cluster/digests/ruling.rs`), and pass it on with their digests. A member that hears of one that names it serves nothing, and puts itself in doubt.
A later store of that member, empty or copied, is not affected. `trust` no longer fails for want of the coordinator. Format: `ruling` in `digests.json`, which may be absent. Protocol: version 7.

The `verify` that clears a doubt may take hours, and overruled all that the node had found against itself in that time. It now overrules only what came before its point,
and does nothing to a store that has been replaced meanwhile. That was found by reading; `a_verify_that_clears_a_node_does_not_cover_what_went_wrong_while_it_ran` has the rule.

The first script required `status` to show two of three nodes stopped for one wrong primary, which is B21, so no right store could set its scene.
The new one fails on a240445, and is stricter: it watches from the node's start, and now also requires the right value from every node in the end.

A second review removed a wrong member, ran `trust`, and added it again with its old folder. It served its value, since a ruling named only the members that were absent.
A ruling now names those that were judged, and passes over every other store that is older than it.
`a_store_that_was_no_member_during_trust_is_compared_when_it_is_added_again` (cluster) failed before that.
Trusting one node, then one that it had passed over, and restarting all, leaves no right node stopped, which is now a cluster test too.

A `trust` that found all members up and in agreement recorded nothing, so a wrong member that had been removed served its value when it was added again. Sound nodes now always save the ruling,
and keep their digests. `a_trust_that_finds_all_members_agreeing_still_passes_over_a_removed_one` (cluster) failed before that. Protocol: version 8.
An empty member that is added after `trust` does not wait: `an_empty_member_that_is_added_after_trust_is_never_in_doubt` passed without any change.

A tester read that last change, and ran `trust` 15 times on agreeing nodes under load, between kills and switchovers. None was rebuilt or left stopped.
But a sound node also kept its digests when others were being rebuilt for differing from it, so its audit could overturn the operator. That is mended with [B111](111-outvoted-primary-serves-again.md).
