# B195: a hole further back made a node give up its bad last group

**Found by** a tester of the operator's tools, whose random damage met it 4 times in about 80 rounds.

**How it showed.** The power failed just after an acknowledged write. n0's copy lost its first sector, n1's was damaged elsewhere, and n1 had a flipped bit further back.
The cluster elected by itself, and served the value before. Without the flipped bit the write was found.

**Cause.** The second fix for [B131](131-sound-records-not-found.md) was complete only for a log with no other damage.

- The outline of a damaged log knew a bad last group only by its salted header. A start also knows it by the header of a batch.
- If it was known, the driver wanted whatever followed. But replication was told only the last record that could be read, so no election waited for the search.
- By reading: a hole that a later start found replaced the note of a torn write.

**Fix.** Both use one test (`has_bad_group` in `log/src/disk/recover.rs`). A loss that is not sure of its end, or that replaces a torn write's note, is sought without limit, as a torn write is (`Start::torn`).

At first a group without its header made the end count as unread, so that the loss could never be undone. `no_damage_brings_back_what_a_log_had_given_up` failed, since a cut tail in a reused file looks the same.
Such a loss (`Extent::AllButTorn`) is now undone once the known records are back, and leaves the note of a torn write.

**Test.** `hole_hides_last_group.py header` and `record`, `a_hole_further_back_hides_no_bad_last_group` in `crash_tests::folder`, and `a_hole_further_back_does_not_keep_…` in `sim/tests/sim/last_copies.rs`.

**Cost.** After a hole and a torn write in one log, the first election waits for its search of every member. `loss.json` has a new value.

**Attack.** A tester lost nothing in 13 rounds of random damage to headers and records, after 220 MB of writes and switchovers.
