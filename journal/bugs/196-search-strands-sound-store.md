# B196: a search stranded a sound store, and `accept-loss` then emptied the database

**Found by** a tester of the operator's tools. The fix for [B87](087-records-behind-damage.md) caused it.

**How it showed.** A record was in neither log, and only n1's store was past it. So n0 began its log anew at the end of n1's, to offer what it had after that.
n1's disk died before n0 had a copy. `accept-loss` named position 0, and every key was gone, though n0's own store was sound.

**Cause.** `Restoration::From` had no way back, and a log that no store reaches counts as empty.

**Fix.** That restoration first saves the log's outline beside the store, so that a copy replaces both (`WayBack` in `cluster/src/restoring.rs`).
If no election is possible, every member has answered or is gone, and none has a store that reaches the log, the node starts again (`should_go_back` in `replication/src/node/search.rs`).
It sets the log aside as if damage had struck it at the checkpoint, and restores what follows that. So elections see only a damaged log, and a search can bring the rest back if the other node returns (but see the attack).
Until then the node reports a search, so that `accept-loss` waits.

**Test.** `search_strands_sound_store.py`, `such_a_log_can_go_back_…` in `crash_tests::folder`, and the two stories with `strand_a_store` in `sim/tests/sim/last_copies.rs`, which catch the weakening `ForceBeforeGoingBack`.

**Attack.** A tester reported no lost write, but an outage: [B222](222-going-back-stops-writes.md), which is open. The fix stays, since it saves a whole database.

**Cost.** If the other node returns after this one has gone back, there can be no primary until a whole copy has been made (B222).
A new file, which older builds ignore. A node in that state starts twice more if the other is away for over 5 s. An `accept-loss` that was given on it before it went back has to be given again.
The node judges by the members that it hears itself, so it does not go back for one that only the others have lost.
