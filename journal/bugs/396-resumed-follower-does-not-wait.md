# B396: a follower that started before its cluster exited after 20 s

Found by a tester of archives, in the review of 0.3.0.

## How it showed

After a power cut the follower's machine was back 25 s before the nodes. It gave up, and nothing more was archived.

## Cause

It took 20 s of silence at its start for a mistake in the command, even when the addresses came from the archive.

## Fix

A follower whose folder knows the cluster's addresses waits without limit, unless a node refuses it.

## Test

`resumed_follower_does_not_wait.py`.

## Cost

None.
