# B355: one flipped bit in a backup's `digests.json` put both sound nodes in doubt

Found by a tester of storage, in the review of 0.3.0.

## How it showed

The number of the last ruling went from 0 to 1 in a stopped backup's file. When it started, the primary stepped down. When it then died, nothing was served.

## Cause

The file had no checksum, and every node believes a later ruling that it hears of. `lineage.json`, `scrub.json` and `verdict.json` had none either.

## Fix

All four are written and read by `data_dir/note.rs`, with a checksum of their bytes as the first field of their first object, where 0.3 ignores it. One that fails it is treated as one that cannot be parsed always was: it is ignored, with a warning.
A note of 0.3 gets its checksum when its store is opened. A ruling that has judged nobody is not believed, from such a note or from a peer of 0.3.

`health.json` is one of three words, which no flipped bit confuses. The folder's other JSON files had checksums already.

## Rejected

- Wrapping the value and its checksum in a pair, as `loss.json` does. 0.3 would drop every note after a roll-back.
- Rebuilding a node whose note is damaged. Its store may be the last one.

## Test

`no_flipped_bit_is_believed_and_both_releases_read_each_others_notes` flips every bit of each kind of note. Also `flipped_note_stops_cluster.py`.

## Cost

One more field, at the same format level. A store whose lineage is lost counts as nobody's copy, and one whose verdict is lost takes a copy from any primary, as before when those files could not be parsed.
