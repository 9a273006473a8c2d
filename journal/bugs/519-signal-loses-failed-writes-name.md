# B519: the cut-over's signal loses the name of a write that failed

**Found by:** A tester of import's fixes saw it twice, and left it as a lead. It then failed a run of `tests/migrate`.

## How it showed

A followed command failed, and the import said only "at least 1 more writes", though there had been no failover. The exit code was rightly 1.

## Cause

The main thread took the signal while it waited for the block's reply. A read from a socket with a timeout is never restarted, so the lane took the connection for lost, and the reply with it.

## Fix

Only the thread that listens for the signals takes them. Reading again was rejected: after any failed read the client library skips one reply.
A stop by Ctrl-Z cannot be blocked, and can still turn a name into a count.

**Cost.** None.

## Test

`tests/bugs/migration/signal_loses_failed_writes_name.py`, which was seen to fail without the fix.
