# B701: a follower exited with 0 while the cluster's log was shorter than its copy

Found by a tester of the fix of [B687](687-log-and-copy-of-different-histories.md).

## How it showed

A follower was killed with its log at position 2 and its copy at 203. `accept-loss` went back to 2. Run again, it printed `Following the log`, and later exited with 0.
The restore lacked a new write, and had the 200 that were given up.

## Cause

B687's fix objects to a batch that passes the copy's position. A log that had yet to get there was taken for caught up.

## Fix

The follower says that it is following, and exits with 0, only once its log has reached the copy's end. Only then are the two known to be of one history.
It does not refuse at once, since the node that gives the log may just be behind the one that gave the copy.

## Test

`tests/bugs/archives/follower_under_longer_copy.py`, which failed on the build before. With `same` nothing is lost, and the follower must go on.

## Cost

Such a follower takes 10 s to fail when it is stopped.
