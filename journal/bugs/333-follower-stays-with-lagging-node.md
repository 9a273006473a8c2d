# B333: a distant follower stayed with a backup that fell ever further behind

Found by a tester of archives, in the review of 0.3.0.

## How it showed

With a round trip of 100 ms to a backup that got half of the log's rate, the archive was 15.8 s behind after 30 s, and the follower said nothing.

## Cause

The follower left a stale node only after an empty piece. A node that lags but advances always has something new.

## Fix

[The follower's rule](../decisions/follower-knows-how-far-it-is.md): it keeps what a stale node gives, and asks the next. It also leaves a fresh node whose link is slower than the log, and says when it is over 5 s behind.

## Test

`follower_stays_with_lagging_node.py`, and the unit test in `backup/pace.rs` for the slow link.

## Cost

While every node is stale, it pauses for 0.1 s after each piece of 4 MiB. Not measured.
