# B531: a renamed segment of the log goes on taking writes

Found by a tester of archives and storage.

## How it showed

`*.log` became `*.log.1` on every node, as by logrotate. `verify` passed, and after a restart the 1,000 later writes were not found. Deleting a file that had a hard link did the same.

## Cause

A segment counted as deleted only if it had no name at all.

## Fix

The open file is compared with whatever its path leads to. That also covers an empty file in its place.

## Test

`tests/bugs/storage/renamed_log_goes_unnoticed.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.

## On the way

The pool keeps its own test, since a store's folder is renamed on purpose while it is open.

## Cost

One more `stat` for each needed segment, in each round of maintenance.
