# B397: Ctrl-Z and `bg` ended `abreast backup`

Found by a tester of archives, in the review of 0.3.0.

## How it showed

The command was stopped for 0.1 s while it waited for a chunk. It failed with `Interrupted system call`. With a frozen node it failed after 60 s, not 30, and said only `Resource temporarily unavailable`.

## Cause

Linux interrupts a read that has a time limit when its process is continued, and the `redis` crate passes that on. Every operator's command that waits for a node had such a read.

## Fix

Requests that can be repeated are sent again: chunks, pieces of log, pings and signing in. Any other is sent once, on a thread whose socket has no time limit. A chunk has 30 s, and the error says that the node has stopped answering.

## Rejected

Reading again. After an error the crate skips the answer that it was waiting for.

## Test

`paused_backup_fails.py`.

## Cost

A pause has one chunk sent twice.
