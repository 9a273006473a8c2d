# B211: `trust` stopped a cluster in which no data differed

**Found by** a tester who attacked the mend of [B191](191-trust-of-rebuilt-node.md), which caused it.

**How it showed.** The coordinator was down, and a backup that had lately been rebuilt was trusted. `trust` said that no node was known to differ. The primary stopped, and no node served until the coordinator was back.
With the coordinator up, `trust` of a backup that lagged on a slow disk did the same until that disk was mended.

**Cause.** `trust` put a primary in doubt that had not lately matched the trusted node, whether or not that node could be elected.

**Fix.** While all members are up, `trust` refuses that if the coordinator is down or is known to take no changes, or the trusted node is outside the sync set. It changes nothing, and asks for a `verify`.
That needs no coordinator, and shows the primary either alike or different.

**Left open then** (see the last fix). While a member was down, `trust` went ahead as before. That member may be the wrong one, as in B22's script with no coordinator, and after a refusal it would serve when it came back.
We considered passing over only that member. But a ruling names those whom it has judged, and passes over all others, so it cannot leave the primary unjudged and in service without a new message.
An outage is better than a wrong answer, and `verify` just before `trust` avoids both.

**Test.** `tests/bugs/digests/trust_stops_healthy_cluster.py primary`, and `trust_stops_no_uncompared_primary_for_a_node_that_cannot_take_over` in the cluster's `scrub` tests. The script's mode `down` shows what was left open.

**Cost.** A primary that is wrong, though no digest has shown it, serves until that `verify`. No format or message changed.

**Attack.** No wrong node served again, and no `trust` that the recipe needs was refused for good. But a coordinator that takes no changes is known for one only after three swaps have failed, and a quiet cluster tries none.
So `trust` still stopped it, with all members up, 2 times in 2.

**Second fix.** Where it would put the primary in doubt and knows of no reason to refuse, `trust` first has the node that is asked make a swap that only raises the version, as `switchover` does (`Command::TrySwap`).
It refuses if that does not succeed. A node that is busy with another command makes no trial, and goes by its status as before. Nor can a trial show that the coordinator will still have room a moment later.

`tests/bugs/digests/trust_with_full_coordinator.py full` fails without it. The simulator has `a_trial_swap_shows_a_full_coordinator_and_stops_no_writes`.
It costs one swap, or 10 s before the refusal. No node sends the new command to another, so no message changed.

**Second attack.** `trust` still stopped a cluster with all members up, in two ways. If the trusted node alone could not reach the coordinator and another was asked, the trial succeeded on the wrong node: 3 times in 3.
And if two ran at once while the coordinator was full, the second found the node busy with the first one's trial, and went ahead without one: 2 times in 3.

**Third fix.** The trusted node makes the trial, since it is the one that has to be elected, and only a trial that succeeds counts. A node that is busy is asked again for 2 s, and then `trust` refuses.
`tests/bugs/digests/trust_skips_its_trial.py` has both cases. `twice` is a race, so it sends 16 requests at once. Without the fix it failed 2 times in 4.

It costs one round trip, and a second run of `trust` if the node stays busy. `TrySwap` now goes from one node to another. The peer protocol's version stays: a build that does not know the command gives no answer, so `trust` refuses and asks for a `verify`.
The coordinator can still fail between the trial and the election.

**Third attack.** `trust` succeeded alone and 12 at once. It refused in 0.9 s if the trusted node was frozen, and in 11 s if that had just lost the coordinator. A suspect node and a slow link were not tried.

**Last fix.** The refusal now holds whether or not a member is down. But while one is, `trust` first runs the `verify` that the refusal would ask for, and then tries again.
A right primary has then matched, and stays. A wrong one is known to differ, and is stopped. The absent member is passed over in both cases. No message or format changed.

| option | outcome |
| --- | --- |
| Always refuse | Not built. The absent member would stay free to serve until the operator had run two more commands, which B22's script with no coordinator does not do. |
| Put the ruling and the handover in one swap | Not built. It needs the coordinator, which is what is missing. |
| **Compare, then decide** | Chosen. It is what the manual told operators to do by hand. |

`trust` can now take as long as a `verify`, so the command waits for as long as the node answers pings, and no longer for 120 s. A wrong primary serves until that comparison ends.
The script's mode `down` and the two `scrub` tests named `while_a_member_is_down_…` pass, and all three failed with the old condition put back.
