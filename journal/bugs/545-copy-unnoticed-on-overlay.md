# B545: a copied folder went unnoticed on an overlay, or without birth times

Found by the review of 0.3.0, by reading [the decision](../decisions/copied-folders.md).

## How it showed

Both nodes were killed, and their folders replaced by copies whose `seen.json` got the original's inode number, as ext4 likes to arrange. On an overlay the cluster served from them without a word. On ext4 with small inodes it did so for any copy.

## Cause

A changed birth time counted by itself only on ext4 and XFS. An overlay hides which file system is beneath it, so the inode number had to differ too. A file without a birth time had no identity at all.

## Fix

The doubt goes the safe way: a changed birth time marks a copy everywhere but on btrfs, whose crash recovery may reset it, and which does not hand a freed inode number to the next file. Without a birth time, the inode's generation takes its place.

## Test

`tests/bugs/data_loss/remount_is_no_copy.py` now makes the copy reuse the inode number, and `no-birth` no longer expects the copy to be served. That mode and `overlay` failed without the fix. All three still require that a power cut and a remount raise no alarm.

## On the way

A file system with neither, as some network and FUSE ones are, still hides copies. Taking every folder there for a copy would stop the cluster after each power cut, against P43. What is said of btrfs was not tried here.

## Cost

An overlay on btrfs, or any other file system that resets birth times, may need `accept-loss` after a power cut of two nodes. The file's format is the same, and 0.3.0 passes over a generation.
