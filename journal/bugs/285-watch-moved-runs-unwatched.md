# B285: after a `WATCH` that got `MOVED`, `EXEC` runs unwatched

Found by a tester of clients, in the review of 0.3.0.

## How it shows

On the cluster port a backup refuses `WATCH` with `MOVED`. The key changes, and the node is promoted. The connection's next block overwrites the change.

## Cause

Only `WATCH`'s own code noted a refusal, and the redirection answers before that. So does the refusal of a prefix in front of `WATCH`.

## Fix

[A request is judged by what it does](../decisions/what-a-request-does.md): the session's loop notes how each `WATCH` outside a block was answered, from its reply. A `WATCH` with no keys asks for nothing, and is left out.
So is one that gets `-NOAUTH` before the connection has signed in and has a session, as in Redis.

## Test

`watch_moved_then_runs_unwatched.py`, and `no_block_runs_after_a_watch_that_was_redirected` in the contract's tests.

## Cost

One more comparison for each request. Not measured.
