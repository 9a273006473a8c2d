# B533: a follower writes into a deleted segment, and exits with 0

Found by a tester of archives and storage.

## How it showed

The archive's `*.log` files were deleted. The follower said that it covered positions 2 to 103, and `restore` found 3 to 103 missing.

## Cause

A commit synced the open file, and never asked whether that still had its name.

## Fix

Each sync of a segment checks that, and the follower fails if not.

## Test

`tests/bugs/archives/follower_writes_to_deleted_log.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.

## On the way

Writing the segment again would hide the loss of the closed ones before it. The loss of a closed one alone was [B679](679-follower-misses-lost-files.md).

## Cost

None.
