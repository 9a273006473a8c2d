# B6: damage behind the checkpoint cost the whole log

Found by the review of a240445.

## How it showed

In `tests/bugs/log_repair/damage_behind_checkpoint_costs_whole_log.py` a shipper meets a flipped bit far behind the checkpoint, in the segment that also holds the checkpoint.
The primary restarted, and its start set the whole log aside.

## Cause

Log was given up only by whole segments. And a start took any damage in a segment that it read for damage to the log, so a bit that rotted while the node was down did the same.

## Fix

The log's start can now lie inside a segment. A reader that meets damage moves it to the end of that segment, or to the checkpoint if that is earlier (`Log::pass_damage`).
A start looks for the next whole group, which the salted headers allow, and begins there if that is not beyond the checkpoint (`Writer::salvage`). It also passes an old segment that is missing or has a damaged header.

The new start is not written down. A start must cope with damage that nobody has met yet anyway, and with that the move needs no new file and has no crash of its own.

## Test

- `log/tests/log/disk.rs`: `damage_behind_the_checkpoint_costs_nothing_after_it_wherever_it_lies` and `a_running_log_passes_damage_in_the_segment_of_its_checkpoint`.
- `log/tests/log/crash.rs`: `a_log_that_starts_past_damage_loses_nothing_after_the_checkpoint_in_any_crash`.
- `crash_tests::folder::damage_behind_the_checkpoint_costs_a_start_only_the_log_up_to_there`, which fails without the fix.

## Cost

No format changes. A start looks at one header for each block behind the last group, twice where it did once; that was not measured.

## What remains

The sound records behind such damage were still set aside, until [B87](087-records-behind-damage.md).

## Attack
Damage after the checkpoint, or in a header, cost the sound log before it too. It now ends the log there (`end_at_damage`), with a loss on record, and the files that this costs are kept as they were.
`damage_after_the_checkpoint_costs_only_the_log_from_there` crashes that at every step. It fails without the change. A start copies up to one segment for it.

A second review found no way for such a log to count as whole. On real processes, with no watermark and no `seen.json`, a cut log beside another, a damaged header or an empty folder stopped the cluster through three power cuts.
One cut log beside a sound one lost nothing.
