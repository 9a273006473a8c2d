# B728: a follower resumed over a missing segment, if the one before had an uncommitted tail

A lead from reading the fix of [B683](683-restarted-follower-forgets-gap.md). It showed at the first try.

## How it showed

A follower was killed with records 4 to 7 written and not committed. Its next runs wrote the segments 4 and 6, and segment 4 was then deleted. The follower resumed, though nothing after 7 could be restored.

## Cause

Its check asked only whether each segment has the record before the next. The uncommitted tail had it.

## Fix

A follower that resumes cuts that tail off, so a segment holds only what was committed. For tails that earlier releases left, the check needs a group that ends exactly where the next segment begins, and otherwise reads the whole log.

The exact end alone was not enough. After a power cut, a tail may end there and be torn before it. That remains possible in an archive of an earlier release, and `check-backup` finds it.

## Test

`what_a_follower_never_committed_does_not_hide_a_missing_segment`, in the cluster's crash tests. It failed on the build before.

## Cost

A start reads the last group once more.
