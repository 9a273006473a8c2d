# B56: an idle connection kept the cache of a store that had been replaced

Found by the review of a240445.

## How it showed

A backup that took a new copy kept the old store's whole cache for as long as one connection sent nothing. The script is `tests/bugs/memory/idle_client_pins_old_store.py`.

## Cause

A connection moved on to the node's next service only when something woke it, and the end of a service woke only those that had used it as the primary.
By reading, two more things kept a service: each worker thread's last relay, and a connection to a deposed primary whose client did not read its replies.

## Fix

The end of a service wakes every connection. A worker's reference to its relay is weak. A connection whose primary has stepped down is closed if its client takes no reply for 10 s.
The last reference to a store may now be dropped by any thread, so its shards are freed on a thread of their own.

## Test

`crates/server/tests/server/old_service.rs` has one test for each of the three. All failed without the fix.

## Cost

A client that reads nothing for 10 s after its primary has stepped down loses the replies that it had not taken. Each change of role wakes all connections once. Not measured.

## Attack

A backup was rebuilt four times, each time with seven new connections left open: one that held an `ABREAST BACKUP`, one that had sent `ABREAST VERIFY`, one in `MULTI` with a watch, one in a long `AT`,
one that read no replies, a subscriber, and one in the middle of a request. It had 46 to 68 MiB after each, so none kept a store. Nothing was found.
