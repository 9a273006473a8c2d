# B487: a switchover destroys the replies of a client that reads small ones slowly

Found by a tester of the fixes for blocking commands, after the review of 0.3.0. It is open. It is what is left of [B427](427-switchover-drops-sent-replies.md), and 0.3.0 has it too.

## How it shows

A worker kept 1,000 `LPOP`s of 400 bytes in flight, and read ten replies a second. After a planned switchover it was reset. About 700 of 1,010 popped jobs reached nobody.

## Cause

By reading: `wait_for_delivery` and `time_to_leave` take a change in the kernel's undelivered bytes as the only sign of life. The client's kernel reopens its window only after tens of KiB have been read, which here takes over 10 s. The node then closes the socket, and the next request draws a reset.

## Fix

None has been tried. Input from the client could count as progress too. That needs an overall limit, or a client that only sends would stay on a deposed primary for ever. It was found too late to test such a change of the timeouts.

## Test

`tests/bugs/queues/switchover_drops_small_jobs.py`, which is expected to fail.
