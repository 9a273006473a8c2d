# B680: the nightly backup deleted old archives on nights that made no new one

Found by a review of the promises against `deploy/`. [B395](395-nightly-never-prunes-full-disk.md)'s fix caused it, and no release has it.

## How it showed

With every node down, the unit failed, and of three archives that were over two weeks old only the newest stayed. Q116 promises that old ones go only after a new one.

## Cause

B395's fix pruned before every copy, whether or not the disk needed it.

## Fix

The unit prunes early only when a copy has failed for want of room, and then tries the next node.
Comparing the free room with the last archive's size was rejected: data that had grown past the margin would have brought B395 back.

## Test

`tests/bugs/archives/nightly_prunes_without_new_archive.py`, which fails with the earlier unit. With `full` it fails with 0.3.0's.

## Cost

What `abreast backup` prints reaches the system's log only when it ends. With one node in `NODES`, the night that meets a full disk fails, and the next succeeds.
On a full disk, expired archives still go before there is a new one. Otherwise there would never be one.
