# B259: slow patterns delay every subscriber of a node

Found by reading the feed, and then trying it.

## How it shows

Each message is tried on each pattern, by the node's one feed. A pattern with a long run between two stars costs the product of that run and the channel's length.
With 1,024 patterns of 500 bytes from one connection, a message on a channel of 1,024 bytes takes about half a second, and all later messages wait. A read-only user can subscribe so.
It takes long channel names too, or hundreds of thousands of patterns. Redis has the same cost, and stops serving everybody meanwhile.

## What was mended

The patterns were tried under the broker's read lock. Subscribing, and closing a subscribed connection, take the write lock on a thread that serves many clients, so those clients waited too:
with 20 such connections, for over 20 s. The feed and `PUBLISH` now match against a shared list of the patterns, without the lock.

## Fix

The feed adds up the time that it has spent on patterns since it last caught up with the log. Above a second, it disconnects the connections whose patterns cost most, unless there are no others.
That is [B261](261-steady-subscriber-sets-pace.md)'s rule too. A message that is being matched is finished first.

| option | why it was not built |
| --- | --- |
| Disconnect whoever makes one message take over a second | Patterns that take 0.9 s for every message would stay. |
| A limit on all patterns of a node | One user could take it all, and keep the others from subscribing. |
| Let each connection match its own patterns, so that a slow one falls behind alone | It wakes every connection that has a pattern for every message. It may be right for the patterns with a long run between two stars only. |

## Test

`tests/bugs/clients/slow_patterns_delay_messages.py`, and the contract's `slow_patterns_do_not_hold_up_other_subscriptions` for the mended part.
That test raced with the fix: its 2,000 subscriptions had to end before the slow subscriber was disconnected, and once in CI only 1,878 did.
Its second client now has the same patterns, so neither is disconnected, and the feed stays busy for a minute.
`one_who_subscribes_beside_slow_patterns_gets_the_last_message` has the first scene. There the last message may come early, if the slow subscriber has been disconnected.
