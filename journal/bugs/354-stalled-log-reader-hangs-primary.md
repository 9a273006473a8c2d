# B354: a stalled reader of standard error hung the primary's clients

Found by a tester of operations, in the review of 0.3.0.

## How it showed

The program that read the primary's log stopped, and a script's `redis.log` filled the pipe. No `SET` was answered for the 40 s watched. There was no failover, and every health check gave 200.

## Cause

Each thread wrote its own lines, and blocked. Nothing watched the threads that serve clients.

## Fix

One thread writes standard error, from a queue of 1 MiB. Lines beyond that are dropped, and their number is logged later. A fatal error and a panic use the same queue and wait for it for 1 s, so a stalled reader cannot keep a failed node alive either.
Whoever logs waits for its line while the output keeps up, but all threads together for at most 20 ms a second, and not at all during a stall.

A watchdog counts each worker's steps, and wakes one that is idle. One that takes none for 10 s fails all four health checks, and counts for a leader as a hanging read of its store does, so the role moves. `status` then names the store, and the node's log has the real reason.

## Rejected

- `tracing-appender`. Its writer never waits, so a kill just after a reply would lose the line about an operator's command even with a healthy reader.
- `O_NONBLOCK` on standard error. The flag is shared with every other process that has the pipe, and does nothing for a file on a hung disk.

## Test

The unit tests in `logging/outlet.rs` and `net/watchdog.rs`, `stalled_log_reader_hangs_primary.py`, and `stuck_worker_passes_checks.py`, which stops one thread of a real node.

## Cost

A stalled reader loses lines, operators' commands among them. Each line costs two switches of thread, and each group of connections one store to a counter. Not measured.
