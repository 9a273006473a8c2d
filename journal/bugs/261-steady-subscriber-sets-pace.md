# B261: a subscriber that nearly keeps up delays the others without end (open)

Found by reading [the rule for slow subscribers](../decisions/pubsub.md#slow-subscribers), and then trying it.

## How it shows

The feed pauses above 32 MiB, and disconnects whoever has a message that has waited in its mailbox for 1 s. The time that a message spent in the log, while the feed was paused, does not count.
So a subscriber that takes over 32 MiB a second stays, and the feed goes at its pace. When 400 MiB were published in 2.6 s and one subscriber read 45 MiB a second, a fast one on the same node finished after 8.1 s.
If that goes on until the log is trimmed, all of the node's subscribers are disconnected.

## Why it is open

Counting the feed's pauses since it last caught up would catch that subscriber. But it would also disconnect healthy ones during a long burst, which they survive today, even when nobody else is waiting.
The better cure is to give a subscriber that falls behind a cursor of its own, so that it delays nobody. Neither has been built.

## Test

`tests/bugs/clients/steady_subscriber_sets_pace.py`.
