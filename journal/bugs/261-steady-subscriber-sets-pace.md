# B261: a subscriber that nearly keeps up delays the others without end

Found by reading [the rule for slow subscribers](../decisions/pubsub.md#slow-subscribers), and then trying it.

## How it shows

The feed pauses above 32 MiB, and disconnects whoever has a message that has waited in its mailbox for 1 s. The time that a message spent in the log, while the feed was paused, does not count.
So a subscriber that takes over 32 MiB a second stays, and the feed goes at its pace. When 400 MiB were published in 2.6 s and one subscriber read 45 MiB a second, a fast one on the same node finished after 8.1 s.
If that goes on until the log is trimmed, all of the node's subscribers are disconnected.

## Fix

The feed [adds up its pauses](../../crates/server/src/pubsub/delay.rs) since it last caught up. Above a second, it disconnects the subscribers whose mail has waited over half as long as the oldest, unless that is all of them.
So subscribers that are alone, or equally fast, still survive a burst of any length. Redis disconnects any that is 32 MiB behind.

A cursor for each subscriber that falls behind would disconnect nobody. It was not built: each would unpack the log again, and keep it from being trimmed.

## Test

`tests/bugs/clients/steady_subscriber_sets_pace.py`.
