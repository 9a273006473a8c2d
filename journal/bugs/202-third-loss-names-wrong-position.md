# B202: a third `accept-loss` named too late a position

**Found by** a tester of the operator's tools.

**How it showed.** One history was given up for another. Its nodes came back, and a second loss went back to it. A third, on the other history's nodes, said "after position 3"
and lost the acknowledged write at position 3. No disk had failed. It is what was left of [B10](010-accept-loss-names-wrong-position.md).

**Cause.** The position was the log's end, or the one before a later primary's first record. That takes each later primary to have had this log up to its own first record.
An elected one has. A forced one may have another history, which parted from this log much earlier.

**Fix.** The coordinator's value keeps the position that each accepted loss named. Only such a loss changes what was acknowledged, and only after that position.
So the next one names no later a position than any since the best log's last primary took office (`Config::spared_since`). That includes a loss whose leader wrote its first record into that log and never took office.
Beyond 64 losses the oldest two are merged. That was meant to name only earlier positions, and did not until [B218](218-merged-loss-is-ignored.md). Elections, and what a node keeps or cuts, are unchanged.

Working it out from the last loss alone was not tried: the fourth would forget the second.

**Test.** `a_loss_is_named_where_two_histories_part_however_often_the_cluster_has_changed_sides` in `crates/sim/tests/sim/losses.rs` changes sides five times, and fails on every seed
with the old rule (`Weakening::ForgetLosses`). Also `every_loss_since_a_logs_last_office_counts_against_it` in `replication/config.rs`, and `tests/bugs/data_loss/third_loss_names_wrong_position.py`.

**Cost.** The value gains `losses`, of up to about 2 KB, which peers pass on as part of protocol 10. One without it still opens. Losses that it lacks did not count, so the position could still be too late: [B217](217-loss-that-the-value-does-not-know.md).
For a log that is older than an accepted loss, the position may be earlier than it need be: for instance if that loss named 0, or never took effect.

**Attack.** The tester's random runs, with no excuse for writes that had come back, accepted 34 losses in three runs and lost nothing up to a named position.
Another tester then found three ways to too late a position: a loss from before an upgrade, one from before the value was made anew (both B217), and a merged one (B218).
