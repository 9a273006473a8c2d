# B575: a pop behind a held-up write takes a job for a worker that has closed

Found by a tester of the fixes to connections.

## How it showed

Ten workers each sent `RPUSH` and `BLPOP` together, and closed while a slow script held the push. Each lost a job.

## Cause

B537's fix asked only whether the pop itself had waited.

## Fix

That of [B574](574-brief-lock-cuts-half-closed-pipeline.md).

## Test

`tests/bugs/queues/pipelined_pop_serves_closed_worker.py`. Its finder saw it fail on the build before the fix.

## Cost

None.
