# B227: `accept-loss` could elect an empty node although another had data

**Found by** a tester of the operator's tools, who noted it as lost data. The tester's script was lost, and the scene was staged again from notes.

**How it showed.** The best log was on a node with a suspect store. A second node had a sound store that reached that log. `accept-loss` was given to a third, on a new disk, which made itself the leader.
It needed a copy, which a suspect node does not give, so the command failed every time. An operator who stopped the suspect node, to get on, would give up the writes that only it had.

No scene was found in which the choice of leader lost a write by itself: a forced candidate leads with no worse log than the one on record (B11).
The search was some 700 runs in the simulator, of one empty node and two with empty, old, damaged, suspect or missing data, and 16 on real processes.

**Cause.** `forced_leader` in `replication/src/node/loss.rs` preferred the node that was asked whenever every log stood on a store. It took for granted that this node could fetch whatever it lacked.

**Fix.** The node that was asked is preferred only if the holder of the best log has a sound store. If it is empty, it is preferred only if that holder has no working coordinator, or is far, and so could not take office.
Otherwise the epoch goes to the sound store with the best log, as it already did when some node had no store. How logs are compared, and so which history is kept, has not changed.

Ranking by the log alone was not chosen. The best log may be on a node that cannot lead, and asking another node is the operator's way round that.

**Test.** `accept_loss_elects_empty_node.py`, and `a_forced_election_goes_to_the_store_that_reaches_…` and `it_goes_to_an_empty_node_only_if_…` in `sim/tests/sim/last_copies.rs`. All fail without the fix.

**Cost.** In those cases, asking another node no longer chooses another leader.

**What remains.** If no sound store reaches the best log, the epoch may still go to an empty node. With a suspect holder that election fails, and gives up nothing.
If the holder has lost its store, the log is of no use, and `accept-loss` names position 0 and goes on empty (B5).

**Attack.** A tester lost no write, but found [B245](245-accept-loss-elects-distant-holder.md).
