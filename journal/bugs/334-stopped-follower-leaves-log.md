# B334: a stopped follower exited with 0 without the rest of the log

Found by a tester of archives, in the review of 0.3.0.

## How it showed

Its node was frozen, 1,000 writes were acknowledged, and it was stopped. It exited with 0, and the archive had none of them. A backlog on a slow link did the same.

## Cause

It went on for 2 s, which is less than it waits for one node, and ignored the outcome. Even a whole answer from a backup can lack the last 2 s.

## Fix

[The follower's rule](../decisions/follower-knows-how-far-it-is.md): it goes on for as long as any node gives it log. It exits with 1, and says why, if every node has failed and none has given any for 10 s, or on a second signal.

## Test

`a_stopped_follower_succeeds_only_once_it_has_every_write`, and `stopped_follower_leaves_log.py`.

## Cost

A follower that is stopped while its cluster is down takes 10 s, and exits with 1 where it gave 0.
