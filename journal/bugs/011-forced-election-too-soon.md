# B11: `accept-loss` gave up writes that running nodes held

Found by the review of a240445.

## How it showed
`a_primary_with_no_backup_saves_nothing_and_its_tail_is_cut` failed once on a busy machine. Just after a start, a node whose log
ended at 9 was elected by force, and two with 102 cut theirs. In the simulator it happens every time if the node that is asked is cut off for a second.

## Cause
A forced candidate took whoever answered at that moment for a quorum, even itself alone. A member that has started and is not yet connected
looks like one that is gone. Once the candidate had appended its first record, its log was of the highest epoch, and so the best.
Nor did the command carry what the operator had been shown, so the best log could go out of reach in between.

## Fix
In `replication/node/loss.rs`:
- Nothing is forced until two nodes answer, and every other member has been silent for 5 s. That counts from the last start of any member, and from the end of this process's last long pause.
- A node that is alone keeps the operator's word until a second starts, as it did in effect before, but then takes the better of the two logs.
- The command line sends the position that it printed, and the command is refused if more could be lost.
- The swap that raises the epoch records the best log as `accepted_loss`, and the candidate leads with no worse one.

## Test
In `crates/sim/tests/sim/losses.rs`: `a_forced_election_waits_for_members_that_have_only_just_started` and `a_lone_node_that_is_told_to_go_on_…`,
which lose a saved write on every seed with the old rule (`Weakening::ForceAtOnce`), and `no_greater_loss_is_forced_than_was_shown`.

## Cost
`accept-loss` takes up to 5 s longer just after a start or a failure. The peer protocol is version 7. The coordinator's value gains a field; one without it still opens.

## What remains
No wait tells a node that is cut off from a dead one. After 5 s it counts as gone. `status` and `accept-loss` name it as away, and ask that it be stopped.

## Attack
A node that was still opening its folder counted as gone after 5 s, and its writes were given up. It now tells callers that it is opening, from the moment that it has its port, and nothing is forced meanwhile.
`a_forced_election_waits_for_a_member_that_is_opening_its_data` catches `IgnoreOpening` on every seed. `no_loss_is_accepted_while_a_member_is_opening_its_data` fails without the change on real processes.
The cost: a node that hangs as it opens must be stopped before `accept-loss` works, as the command has always asked.
