# B687: a follower could join a log to a copy of another history

A lead of a tester of archives, by reading.

## How it showed

It takes an `accept-loss` while the follower's log is still behind its copy. The log then passes the copy's position in the new history. The follower exits with 0, and a restore fails or mixes the two.

## Cause

A node vouches only for the log's end. Nothing compared the log with the copy's last record.

## Fix

The follower refuses a batch that passes the copy's position without ending in that record. It checks the same when the copy is finished and when it resumes, and so does every reader of the log.

## Test

The crash test `a_log_and_a_copy_of_different_histories_are_not_joined`, which failed without the fix. On real processes, `follower_under_longer_copy.py` with `long`.

## Cost

The follower reads up to one segment when its copy is finished, and when it starts.
