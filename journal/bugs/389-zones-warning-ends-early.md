# B389: `status` drops its `Zones:` warning before the third zone can save a write

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

A third zone's member was 200 MB behind. `status` had no `Zones:` line, and the loss of the second zone stopped writes.

## Cause

Every member that answered counted, unless it was stuck or being rebuilt.

## Fix

A member counts if it is in the sync set, is trusted, and reports that its log is [close](../decisions/close-backups.md).

## Rejected

Going by freshness. A node whose replay lags, or whose store is suspect, still saves writes.

## Test

`zones_warning_ends_early.py`, and a story in the simulator's `laggards.rs`.

## Cost

One more field in each report. A node of 0.3.0 counts as close.
