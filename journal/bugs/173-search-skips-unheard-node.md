# B173: a node that the searcher did not hear counted as searched

**Found by** a tester, in an attack on the fix for [B156](156-five-failed-searches.md).

**How it showed.** One log had a hole, and the other node had an older disk with the missing record. The link between them was down, and a third node heard both.
After 5 s it went on from the older disk, with no operator. Two acknowledged writes were lost.

**Cause.** The searcher left out the peers that it took for gone, and reported that its search was over. The third node had its own view of who was there.

**Fix.** A node of the sync set that is gone, and has not been searched, counts as a failed search (`replication/src/node/search.rs`). That releases only `accept-loss`.
An election that waits for a search needs the whole sync set anyway, so a node that is really down holds up nothing more than before.

**Test.** `search_skips_unheard_node.py`, and `no_shorter_log_is_elected_while_the_searcher_does_not_hear_its_node` in `sim/tests/sim/last_copies.rs`.
Beside it, `torn_writes_need_no_operator_though_a_node_or_a_link_comes_back_late` has the restart after a power cut.

**Cost.** If the whole sync set restarts, and a node with a damaged or torn log cannot reach another of them, there is no primary until it can, or an operator accepts a loss.

**Attack.** The fix held in 6 runs. But during the cut `status` advised a loss, and named neither the unheard node nor the link. The searcher now reports such a node as holding up its search, and any node that hears both names it.
One that does not hear it shows it as unreachable. Test: `status_names_the_node_that_only_the_searcher_does_not_hear`, in `last_copies.rs`.
