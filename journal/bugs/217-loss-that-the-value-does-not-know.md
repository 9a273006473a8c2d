# B217: `accept-loss` named too late a position after a loss that the value did not know

**Found by** a tester of [B202](202-third-loss-names-wrong-position.md)'s fix, which had left it.

**How it showed.** A loss was accepted under a240445, and the cluster was upgraded. Or it was accepted under this build, and the value was made anew.
Then the disks of the history that had been given up were all that was left. `accept-loss` said "after position 13", and lost the acknowledged write at 4.

**Cause.** For a log older than the floors on record, the position was what its node knew to be committed. That was so in a history since given up, and `losses` had no entry for it.

**Fix.** The value notes the first epoch of which it has a full record (`recorded_since`). A best log of an earlier epoch must be shown to be of the present history, or 0 is named
(`Config::spared_before_record`). It is, in three cases:

- It ends in the epoch of the last office before the record, as the logs of an ordinary upgraded cluster do.
- It ends in the first epoch, and that office was in the second, so that there was no other history.
- The first leader since had that epoch in its own log, and the value has its id. That leader notes where such epochs end (`inherited`), and no later position is named.

Elections and cuts are unchanged. The tester's idea, a loss at position 0 in `losses`, was not taken: it would name 0 for every node that was away during the earlier build's last election,
and for any that is away for 64 offices after the upgrade.

**Test.** `the_loss_that_is_named_covers_an_earlier_one_that_the_value_does_not_know` in `crates/sim/tests/sim/losses.rs` tells both stories, and fails on every seed with `Weakening::ForgetLosses`.
`an_upgrade_does_not_change_the_loss_that_is_named_for_a_log_of_the_same_history` guards the other side. The rule's cases are in `replication/config.rs`.
The tester's scripts were run by hand, since one needs a240445's program.

**Cost.** Two fields in the value and in protocol 10, of up to about 2 KB. The position is 0, though the log may be of the present history, if it is older than a value that was made anew
and has had a leader. So it is if it is older than the earlier build's last office and nobody has taken office since the upgrade, or the first to do so had trimmed that epoch;
or if it ends in an election that the earlier build did not finish. No more is lost for that: only the operator is told less.

**Attack.** A tester tried a blank value, one that was made anew twice, and the merged loss. Each named a right position. The upgrade was only read.
