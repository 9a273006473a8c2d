# B191: `trust` of a freshly rebuilt node cleared a wrong one

**Found by** a tester who attacked the second mend of [B172](172-trust-passes-uncompared-node.md).

**How it showed.** n2 was a copy of the wrong n0, and was restarted during the `verify` that stopped n0, so it gave no digest. n0 was switched off. n3 was rebuilt, and then trusted.
`trust` said that no node was known to differ, and n2 went on serving the wrong value, 3 times in 3.

Two more ways to the same end were staged while mending it:

- Over 64 slices of the scrub had followed the digest in dispute (the script's mode `old`).
- n0 had been rebuilt, so that all members were sound and nothing was asked of any.

**Cause.** A node was cleared if it had matched the trusted node's last 64 state digests. A copy begins with none, and 64 slices are a small part of a large store.

**Fix.** One rule, in `has_matched_until` (`digests/likeness.rs`): another node is cleared only if it has matched the trusted one on every key, no earlier than the last digest of that key that any store is known to have given.
It holds for every `trust`. Any other node is put in doubt, as before.

We considered asking only for the keys in dispute where those are known. But the node that is asked cannot tell that it knows them all: a stopped node may have lost an earlier vote that everybody has forgotten.

**What failed.** B22's script could then not set its scene in the mode `no-coordinator`, 2 times in 2. Its right backup is now doubted, and without the coordinator it learnt of that only after `trust` had answered.
A wrong one would have served for that moment too. `trust` now waits up to a second for such nodes to stop. The script is unchanged, and passed 8 times in 8.

**Test.** `tests/bugs/digests/trust_of_rebuilt_node_clears_all.py` shows the bug on f9b4d84, with `old` too. These failed without the fix:

- in the cluster's `scrub` tests, `trust_of_a_fresh_copy_clears_no_node_without_comparing_it`, `trust_compares_a_node_though_every_node_has_forgotten_the_digest_in_dispute`
  and `trust_compares_a_node_that_missed_a_digest_though_the_stopped_one_has_been_rebuilt`;
- in `digests/tests.rs`, `the_few_digests_of_a_fresh_copy_clear_nobody` and the two after it.

`trust_after_a_verify_leaves_the_nodes_that_agree_in_service` bounds the cost. One older test had to change: see [strict tests](../decisions/strict-tests.md).

**Cost.** Availability. A node remembers 4,096 digests of each member, which is a whole pass of the scrub, but saves only 64, and forgets them when it is rebuilt or `trust` finds a fault.
After any of those, a `trust` with no `verify` or whole pass before it can put right nodes in doubt, on a healthy cluster too. The trusted node then serves alone until a `verify` has ended, and there is a failover if it was not the primary.
That failover needs the coordinator: see [B211](211-trust-stops-healthy-cluster.md). The recipe in operations.md runs `verify` first, which avoids all this. No format or message changed.

**Attack.** About 30 scenes of `trust` under load gave no wrong answer, but none had a wrong node. They showed that it could now stop a healthy cluster: [B210](210-doubt-lands-after-trust.md) and [B211](211-trust-stops-healthy-cluster.md).
