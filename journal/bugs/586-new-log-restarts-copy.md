# B586: a log that was begun anew often made the copy start again

Found by a tester of the second fix of [B102](102-no-store-no-writes.md), which caused it. No release had that fix.

## How it showed

A backup had 60% of its copy when it began its log anew. In 3 of 5 runs the primary sent the whole checkpoint again.

## Cause

Unless a tick came between, the node asked for the log before it asked to keep the checkpoint as a copy. The first request ended the transfer.

## Fix

`log_anew` sends the request for the copy itself. No format or message has changed. Its cost was not measured.

## Test

`tests/bugs/disk_space/new_log_restarts_copy.py`. The tester saw it fail without the fix.
