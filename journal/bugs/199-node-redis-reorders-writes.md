# B199: node-redis swaps commands that were not awaited in turn

Found by a tester of the clients. The fault is the library's, so [the manual](../../docs/use/clients.md#settings-for-each-client) lists it, and not the known issues.

## How it shows

`Promise.all([set(k, "old"), set(k, "new")])` answers OK twice, and leaves `old`. With nine clients, eight kills of the primary left 15 to 38 such pairs. With no fault there were none in 2,462.

## Cause

It is in `execute`, in `sentinel/index.js` of @redis/client 6.4. The first command to find its connection closed starts a scan. Those behind it wait for that scan more directly, and so wake first.
The node applies them in the order in which they reach it, and nothing in them shows another. By reading, the same happens with Redis.

## What was tried

- No setting of the library bypasses that code.
- A handler of `client-error` can send a `PING`, so that this is the command that starts the scan (the script's `ping`). It passed three runs. But an application that retries at once can still come first, and one run of three then had a wrong pair.
  It also scans without a pause while there is no primary, so it is not advised.
- One `multi()` is one unit for that code. None of 1,681 such pairs was wrong (`multi`), and docs/use/clients.md now advises it. That avoids the bug, and does not mend it.

## Why no server can mend it

A killed primary holds no connection, and the new one receives the two commands already swapped, on one connection. It cannot tell that from a client that meant this order.
Against Redis 7.0 with Sentinel, 60 of 6,325 pairs kept the older value.

On 9 January 2027, 6.4.0 was still the newest release of the library.

## The patch

The first command awaited `#reset()`, an async function that awaits the scan, and so woke one or two microtasks after the commands that awaited the scan itself.
[The patch](../../clients/node-redis/@redis+client+6.4.0.patch) starts the scan in the same way, and then awaits the scan's own promise. Continuations of one promise run in the order in which they were added.

## Test

`tests/bugs/clients/node_redis_reorders_writes.py` shows the fault with the stock library. Its cases are the two ways round it, `patched` and `multi`.
