# B474: a pop that is held through a lapse of the lease takes a job for a worker that has closed

Found by a tester of the fixes for blocking commands, after the review of 0.3.0. [B428's fix](428-job-workers-exit-at-failover.md) caused it, and no release has it.

## How it shows

Both backups stalled for 1 s. Meanwhile 20 workers sent `BLPOP` and closed their connections. Of 20 jobs that were pushed as the lease came back, up to all were popped and reached nobody.

## Cause

A command that comes during a lapse is held before its first attempt. Only a command that had joined its queues looked whether its client had gone.

## Fix

A pop that has been held makes the same check, `Session::has_gone`, before each try at its first attempt.

## What failed or was rejected

Refusing such a pop with `-NOREPLICAS`, as 0.3.0 does. Workers take that for fatal, which is B428.

## Test

`tests/bugs/queues/held_pop_serves_closed_worker.py`. The tester saw it fail in 3 of 3 runs on the build before the fix.

## Cost

Not measured. A client that closes only its sending side while its pop is held gets no reply, like one that was waiting.
