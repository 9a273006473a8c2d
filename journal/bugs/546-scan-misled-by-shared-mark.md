# B546: a scan skips keys after hundreds of quick flushes

Found by a tester of the fixes to `SCAN`, by reading.

## How it showed

A database was flushed and refilled a thousand times between two pages of a scan, which then missed 11 of 40 names.

## Cause

Once 240 flushed spaces await deletion, a flush takes a space whose mark another has, as [B283](283-scan-skips-keys-after-swap.md) says.

## Fix

In such a space a cursor has six more bits of its number, and so tells 16,384 spaces apart. It has the form of [a pair](492-large-scan-among-swaps.md) with a mark that no pair has.

## Test

`tests/bugs/transactions/scan_misled_by_shared_mark.py`, which failed before the fix, and `a_cursor_resumes_only_in_its_own_space_of_those_that_share_its_mark`.

## On the way

Holding a flush back until one of the first 256 spaces is free was rejected. Beside a large database a sweep takes minutes, and flushes would be refused meanwhile.

A scan can still be misled if two of its pages fall in spaces that are exactly a multiple of 16,384 apart. The numbers go so high only after 14,000 flushes in a row with 240 spaces unswept.

## Cost

Until its next flush, a page of a database in such a space has at least a 4,096th of it.
