# B31: a backup that is far behind is elected

Found by the review of a240445.

## How it showed

`tests/bugs/failover/lagging_node_elected.py`: the coordinator blips as the primary dies, a laggard reaches it first, and all wait for it.

## Cause

The turns by which nodes leave an election to a fitter one ran out while the coordinator was away. Nothing took the role from a leader that still answered.

## Fix

For 2 s after a request to the coordinator has failed, a node that is not the fittest does not stand. That ends after 10 s in any case.
A leader that, 2 s into its epoch, has no lease and has not replayed what a fit node had at the start, raises the epoch for that node, if it reaches the coordinator.
The mark is fixed at the start, so nodes that replay side by side do not pass the role to and fro. After four failed elections any leader stays.

## Test

The three stories of a laggard in `crates/sim/tests/sim/defects.rs`. `a_laggard_that_was_elected_passes_the_role_on` fails under the mutation `KeepRole`, and `a_laggard_leaves_the_election_to_others_…` without the wait.
The script had a write 2.4 s after the kill, with the coordinator away for 2.3 s of that.

## Cost

If the coordinator has just failed and the fittest node cannot reach it, a failover takes up to 2 s longer.

## Attack

The fixed mark left a hole. A leader that was the furthest when it was elected, and whose replay then stood still, kept the role for ever and took no write.
It now also passes the role on 2 s after another node has replayed its first record. That node has only one more record to replay, so the role does not go to and fro.
`a_new_leader_whose_replay_stands_still_passes_the_role_on` failed before. In 20,000 random runs (seeds from 100,000) a laggard gave way 165 times, and every promise held.
