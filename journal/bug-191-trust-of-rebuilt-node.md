# B191: `trust` of a freshly rebuilt node clears a wrong one

Open. **Found by** a tester who attacked the second mend of [B172](bug-172-trust-passes-uncompared-node.md).

**How it shows.** n2 is a copy of the wrong n0, and is restarted during the `verify` that stops n0, so it gives no digest. n0 is switched off. n3 is rebuilt, and then trusted.
`trust` says that no node is known to differ, and n2 goes on serving the wrong value, 3 times in 3. If n3 is not rebuilt, or n1 is trusted, n2 is stopped at once.

**Cause.** A copy begins with no state digests, so every node has matched all of them (`has_matched_until` in `digests/likeness.rs`).

**Fix.** None has been tried yet. `has_kept_up` in `requests.rs` could also require a match with the last digests of every other sound member.
To take an empty list for no match is not enough, since one slice of the scrub fills it.

**Test.** `tests/bugs/trust_of_rebuilt_node_clears_all.py`, which is expected to fail.
