# B487: a switchover destroys the replies of a client that reads small ones slowly

Found by a tester of the fixes for blocking commands, after the review of 0.3.0. It is what is left of [B427](427-switchover-drops-sent-replies.md), and 0.3.0 has it too.

## How it showed

A worker kept 1,000 `LPOP`s of 400 bytes in flight, and read ten replies a second. After a planned switchover it was reset. About 700 of 1,010 popped jobs reached nobody.

## Cause

By reading: `wait_for_delivery` and `time_to_leave` take a change in the kernel's undelivered bytes as the only sign of life. The client's kernel reopens its window only after tens of KiB have been read, which here takes over 10 s. The node then closes the socket, and the next request draws a reset.

## Fix

Both waits follow one rule, `net::patience::Patience`. Input is a sign of life too, for up to five minutes and 1 MiB since the kernel last delivered anything.

## What failed or was rejected

Waiting without a limit, as for an open connection. A client that sends and never reads would have its writes dropped for ever, with no error. The limit on bytes ends a flood in about 10 s, as before.

A client that neither reads nor sends for 10 s is still given up, as the manual says. Nothing tells it from a dead one, and until its last reply is in the kernel, it keeps a replaced store in memory.

## Test

`tests/bugs/queues/switchover_drops_small_jobs.py`. On the build before the fix, the worker got 313 of 1,010 jobs. `patience.rs` has tests of the limits, which are as new as the code that they test.

## Cost

A slow sender that never reads learns of a failover after five minutes, and not after 10 s.
