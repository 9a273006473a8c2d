# B537: pops that wait behind a slow script take jobs for workers that have closed

Found by a tester of the promises.

## How it showed

A script of 5 s had reserved `jobs`. Ten workers sent `BLPOP jobs 1`, and closed after 1.5 s. When the script ended, ten jobs were popped for them, and lost.

## Cause

B474's fix looked for a closed client only after a lapse of the lease. A first attempt that had waited for a key, for memory or for an overloaded primary was simply made again.

## Fix

Every such wait counts. A pop may also wait on a thread of its own, so the worker marks a client that closes meanwhile, and each run of the pop looks at that mark first.

## Test

`tests/bugs/queues/locked_pop_serves_closed_worker.py`. Its finder saw it fail on the build before the fix.

## On the way

The script does not reach the wait on a thread.

## Cost

None.
