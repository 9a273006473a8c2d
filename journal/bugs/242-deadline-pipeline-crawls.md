# B242: a pipeline that sets deadlines crawls, and an idle node refuses it

A tester found it in attacking the fix of [B205](205-unseen-pause-ends-keys-early.md), which caused it. No answer is wrong.

## How it showed

The backups are 40 ms away, there and back. One connection pipelines 300 `SET … EX` of 30 kB. That took 7.3 s, not 0.33 s, and after `CLIENT MAX-DELAY 1000` the idle node refused 241 of them as fallen behind.

## Cause

A check of the clock serves the requests that are known to have come before it began. Those were the ones that had been read, 64 KiB at most. All the waits for checks then counted as being behind.

## The first fix

- Time in `Pause::Check` is left out of `Input::behind_for`.
- A plain connection that has waited for a check, and whose last read was large, also counts the bytes in its socket. It asks the kernel first and takes the moment afterwards, so no request counts as having come earlier than it did.

## What that left

Without TLS the load takes 1.7 s, against 0.4 s with no deadlines: a check now serves as much as the socket's receive buffer holds.

With TLS it still takes about 8 s, though nothing is refused. **No fix was tried for that.** The socket's bytes are more than the requests in them, by as much padding as the client likes, so to count them would date some requests too early.
To read ahead during the check would be sound, but changes how clients share memory, and there was no time left to attack that.

## What the first fix cost

One system call for each lot of such a pipeline. On a node that is short of CPU, the wait for a thread after a check is left out too, so `MAX-DELAY` refuses such a connection later than others.

## The second fix

A connection that waits for a check now reads ahead, up to 4 MiB or a quarter of its fair share of the budget. It does not while it is in the budget's queue or holds any of the reserve, so it never waits for that memory.
The next check serves all that it has read. That needs no count of the socket's bytes, so the count and its system call are gone.

The load takes 0.51 s, with TLS and without (one run each).

## Tests

`tests/bugs/clock/deadline_pipeline_crawls.py` shows the crawl, and with `tls refused` the refusals. Both fail without the fix. With `tls` alone it fails without the second.

## The attack on the first fix

Six unseen pauses in the middle of long pipelines cut none of about 6,900 locks short. `MAX-DELAY` still refuses a flood of such writes on a node that is short of CPU.
