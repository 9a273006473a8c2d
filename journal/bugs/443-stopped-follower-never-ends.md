# B443: a stopped follower that was slower than the writes never ended

Found by the tester of the fixes for disks and archives. The fix of B334 caused it, and no release has it.

## How it showed

With links of 4 MB/s and writes of 6, it still ran 25 s after SIGTERM, far past the position of that moment.

## Cause

Only a piece that reached the node's present end counted, so the goal moved with the writes.

## Fix

Every piece of a fresh node names its readable position and its lag. The archive is complete as of that moment once it reaches that position. A node of 0.3 names none, so with those the follower must still reach the end.

## Test

`a_moment_is_reached_though_the_log_runs_further_ahead_all_the_time`, and `stopped_follower_never_ends.py`.

## Cost

None.
