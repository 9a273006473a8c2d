# B210: a node's doubt of itself landed after `trust` had named it

**Found by** a tester who attacked the mend of [B191](191-trust-of-rebuilt-node.md).

**How it showed.** The coordinator was down. One `trust` passed a node over, and a second named it. When the coordinator came back that node was in doubt, and the others were stopped,
so there was nobody to compare it with. No node served until a third `trust`.

**Cause.** A node that hears that it was passed over has the coordinator record a doubt of it, and that command waits for the coordinator. Judging the node settled only a doubt that was on record already.
The race is older than B191's mend, which brought it to healthy clusters.

**Fix.** A node that is judged first withdraws that command (`withdraw_doubt`). If its swap is under way, it waits for the end of that, and settles the doubt as before.
A node that is still passed over, as after `rebuild`, raises the doubt again.

We did not have it settle any doubt that lands after the judgement, since that could be a later `trust`'s.
So a swap that the coordinator applies without answering still leaves its doubt. Like any `trust` that fails halfway, that takes another.

**Test.** `tests/bugs/digests/trust_stops_healthy_cluster.py again`, and `a_trusted_node_withdraws_the_doubt_that_it_had_raised_against_itself` in the cluster's `scrub` tests.
In the simulator, `a_doubt_is_withdrawn_unless_it_is_being_recorded`.

**Cost.** None. No format or message changed.

**Attack.** It held, also with a coordinator that takes no changes.
