# Notifications come from an observing view and a table of rules

**Problem.** Session stores and schedulers subscribe to `__keyevent@0__:expired`. Redis names some 60 events, and each depends on what its command really did.

| option | outcome |
| --- | --- |
| Work them out from the log's writes | The log has final values. It cannot tell `LPUSH` from `RPUSH`, or an expiry from a deletion. |
| A call in every handler, as in Redis | About a hundred places, each with a branch for requests that want none, and each of which must also get `new`, `del` and `expired` right. |
| **Run the handler on a view that notes each key's fate, and name the events by a rule for the command** | Chosen. While they are off, nothing runs. Handlers have two calls, for what only they know: `XADD` has trimmed, and a consumer was created. |

The first two were not built. An event is logged once, and each node's feed makes its one or two messages. The setting is in [the catalog](databases.md#the-catalog), so it changes at one position on all nodes.

## Reads of missing keys

`keymiss` was refused at first, since a read has no record. Logging it would make every miss a write, which a backup cannot do. Redis sends it only on the server that was read, and now so do we.
The events of the attempt that gives the reply go to the feed's thread, because trying patterns may take too long for a thread that serves clients. A full queue drops them, since no log can hold them meanwhile.

## How the rules were checked

75,000 random requests go to Redis 7.0 and to the handlers, and the events of each must be the same, in order. The first runs showed three kinds of mistake: `MSET` with a repeated key told of `new` twice, `XSETID` that changed nothing was silent, and the two events above were missing.
One difference stays: a `BITFIELD` whose writes all fail may still lengthen its string, and only we say `setbit` then.

## What was left

A key that `SORT … BY` or `GET` finds expired is deleted with no `expired` event, since the rules see only keys that the request names.
