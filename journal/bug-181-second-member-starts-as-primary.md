# B181: the second member can start as primary

Open. Found by a second reader, in [the tests that raced](tests-that-raced.md).

**How it shows.** The contract says of `init` that "the first member starts as primary". On a busy machine the second won about one first election in 60.
With each of the first member's syncs taking 0.25 s it won 4 times of 4, and with quick ones in neither of 2 runs. e41302e does the same. Nothing is lost, and no answer is wrong.

**Cause.** By reading: the first election is like any other. The first member ranks first, but the next stands 0.15 s later (`consider_standing` in `replication/src/node/elect.rs`).

**Fix.** None was tried, for want of time to put a change of elections through the simulator. In epoch 0 the others could defer for `patience`, as they do when the coordinator is just back.

**Test.** `second_member_starts_as_primary.py`, which is expected to fail. `init_creates_a_cluster_once` asserts the same promise, and so can fail on a busy machine.
