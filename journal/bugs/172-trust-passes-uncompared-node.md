# B172: `trust` took a node that was up, but had not been compared, for right

**Found by** a tester.

**How it showed.** n2 was a copy of a wrong store, and was down during `verify`. It was started, and was still replaying towards that point when another node was trusted. It went on serving the wrong value, with no trouble in `status`.

**Cause.** A sound node counted as on the trusted side unless it was known to differ. The nodes then forgot the digests that would have shown it wrong a moment later.

**Fix.** One rule: `trust` clears another store only if that is sound and has shown that it is alike (`cluster/src/digests/likeness.rs`). Wherever any two stores differ, it and the trusted one must have one digest of those keys, from then or later.
Any other is put in doubt, like an absentee ([B22](022-condemned-node-returns.md)). So is one that is copying a primary which has not shown that, and, unless all members are sound, one that has yet to finish the trusted node's last `verify`.
If the digests that stopped a node are forgotten, its closer kin are doubted. To doubt every node then would stop most reads whenever an operator comes late.

The tester also saw `trust` of an empty node condemn all others. That is now refused, and so is `trust` of a sound node that is waiting for a copy.

**Test.** `trust_passes_uncompared_node.py`, and in the cluster's `scrub` tests `trust_compares_a_sound_node_that_has_not_given_the_digest_in_dispute` and `an_empty_node_cannot_be_trusted`. `digests/tests.rs` has the rule.
No test stages the copy of a wrong primary.

**Cost.** `trust` waits up to a second for digests that are on their way. A right node that missed the disputed digest serves nothing until a `verify` has ended, and if it is the primary there is a failover.
If the trusted node missed it, that is every other node.

**Attack.** The fix held with a copy in flight, a doubted wrong primary, the asked node killed halfway, a frozen member, a power cut, and the trusted disk lost. It still cleared a late node in three ways (`trust_clears_late_node.py`):

- `restart`: the wrong machine was off and the trusted node had restarted. It knew of no difference and of no `verify`, so every node passed.
- `scrub`: the scrub had found the fault, so there was no `verify` to wait for, and a `rebuild` had made the stopped node forget its digests.
- `twice`, `overlap`: with the coordinator down, a second `trust` cleared a node that the first had passed over, before that node had reported its doubt.

**Second fix.** The first asked for evidence only where a difference was known. Now, whenever `trust` has digests forgotten, a node is cleared only if it has matched each of the trusted node's last 64 state digests, or later ones of the same keys.
It must also have replayed to the last such digest of any sound member, with no `verify` up to there unfinished. A node in doubt is never cleared, whatever it reports.
We did not ask for a match of all keys. That takes a `verify`, so a repair after the scrub's find would stop every other node's reads until one had ended.

`restart` and `twice paused` showed before this, and each passed 8 times in 8 after it. Both are in `make test`. `scrub` and `overlap paused` passed 2 times in 2.
See also `trust_compares_a_node_that_missed_a_digest_though_nobody_remembers_the_dispute` in the cluster's `scrub` tests.

**Its cost.** A right node that is over a second behind, or missed one of those digests through a restart or a rebuild, is doubted too.

**Last attack.** The second mend held for a late node after one rebuild, two rebuilds and an earlier `trust`. It left [B191](191-trust-of-rebuilt-node.md), whose fix does ask for a match of all keys.
