# B226: `member remove` could leave one sound store

**Found by** a tester of the operator's tools. The tester's script was lost, and the scene was staged again from notes.

**How it showed.** In a cluster of three, one backup had lost its store or had a suspect one. `member remove` of the other backup went through.
The primary's store was then the only sound one. The logs are trimmed, so one more lost disk would take acknowledged writes with it.

**Cause.** The check asked for another *healthy* backup. That means one that saves the log, which a node with no store or a wrong one does.
There was no check at all for a member outside the sync set, such as one that the operator had stopped first.

**Fix.** `can_spare` in `replication/src/node/operate.rs`: another backup must be healthy and fit to be elected, unless the member has never started.
It is asked when the command is given, and again before the swap that removes the member.

The recipe for a dead disk had the same gap. It said to wait until the node is back in the sync set, which a node with no store can be in, and which the only backup never leaves.
It now says to wait until the node serves reads too.

**Test.** `member_remove_leaves_one_store.py` has a suspect store, with the leaving member up or down. In `sim/tests/sim/last_copies.rs`, `no_member_is_removed_until_…` has a lost, a suspect and a wrong store,
and `a_removal_is_given_up_…` one that goes wrong during the command. All fail without the fix.

**Cost.** A dead member cannot be removed while no backup is fit. Mend one or add one first.

**What remains.** The primary goes by the backup's last report, so damage that the backup has not found yet does not stop a removal.

**Attack.** It held after a restart of the primary, after a switchover, in a cluster of two, and with an empty, rebuilding or suspect backup. It did not once the coordinator's value was made anew: [B247](247-removal-after-remade-value.md).
