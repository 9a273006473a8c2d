# B620: damage in archived log from before the copy made all later log unreadable

A lead of a tester of archives, by reading.

## How it showed

A follower begins its log before it takes its copy. One bad sector in that part, on which nothing depends, left the archive restorable only to its copy.

## Cause

The reader went through the first segment from its start, and stopped at any damage.

## Fix

Until it has given a record, the reader passes damage by looking for the next block that begins with a batch. If that is not past the copy, a restore goes on. A check still fails, and names the log's end.

## Test

`damage_in_the_log_from_before_the_copy_costs_no_later_record`, which was not run without the fix.

## Cost

None.
