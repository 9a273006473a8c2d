# B181: the second member can start as primary

Found by a second reader, in [the tests that raced](../decisions/tests-that-raced.md).

**How it shows.** The contract says of `init` that "the first member starts as primary". On a busy machine the second won about one first election in 60.
With each of the first member's syncs taking 0.25 s it won 4 times of 4, and with quick ones in neither of 2 runs. e41302e does the same. Nothing is lost, and no answer is wrong.

**Cause.** By reading: the first election is like any other. The first member ranks first, but the next stands 0.15 s later (`consider_standing` in `replication/src/node/elect.rs`).

**Fix.** In epoch 0 the others defer to the node that ranks first for `patience`, as they do when the coordinator is just back.

**Test.** `the_first_member_starts_as_primary_though_it_is_slow_to_stand` in the simulator's `defects.rs`, which failed without the fix, and `second_member_starts_as_primary.py`.

**Cost.** If the first member answers but cannot stand, a new cluster has its first primary 10 s later. One whose disk is stuck, or that is far from the others, still does not rank first.

**Attack.** It held in 14 starts with a first member that was plain, slow, late, paused or killed.
