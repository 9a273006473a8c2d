# B369: one small unreadable file stopped the node at every start

Found by a tester of storage, in the review of 0.3.0.

## How it showed

Every read of one run of 220 KiB gave `EIO`. Each start waited for 16 s, and exited.

## Cause

A sector counted as bad only while a far block of the same file could be read.

## Fix

The first block of another file in the folder will do too, if it comes from the disk and not the page cache. A block must still be saved in the folder and read back, for 8 s in a row.

## Test

`unreadable_file_crash_loop.py`.

## Cost

Shared storage that loses just one file on every node for 8 s has them all set their stores aside. They take them back once they read well again.
