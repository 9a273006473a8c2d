# B167: a block ran although its `WATCH` had been refused

A tester gave the lead.

## How it showed

`WATCH` got `LOADING`, and a block that followed on that connection ran, though the key had changed meanwhile. A client that pipelines `WATCH`, or does not wait for its reply, lost its guard.

## Cause

A `WATCH` here reads its keys, so it is refused as a read is, and for lack of memory. Redis takes it even while loading or stale. The session kept no trace of a refusal.

## Fix

After such a refusal, `EXEC` answers `EXECABORT` and runs nothing. Whatever ends a watch forgets the refusal, and so does the same `WATCH` if it succeeds, as in a retry loop.
It is an error and not nil, because a pooled connection may go to a caller who watches nothing, and would not look for nil. A wrong arity and `NOPERM` are as in Redis.

## Test

`a_block_does_not_run_without_a_watch_that_was_refused` in the contract's tests, which fails without the fix.

## Cost

If a client gives up after a refused `WATCH` and sends no `UNWATCH`, the next block on that connection is refused, once.

## Attack

It held in 13 sequences, 11 of them compared with Redis. But after two different refusals `EXEC` was aborted even if both had since succeeded, since the session remembered only one.
It now keeps a hash for each of up to 64. Beyond that the block is aborted whatever follows, as docs/reference/compatibility.md says. The test has both cases.

A tester attacked the second mend, and found nothing: 3,156 blocks matched a model.
