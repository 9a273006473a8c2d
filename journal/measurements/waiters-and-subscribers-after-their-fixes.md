# Waiters and subscribers, after their fixes

These ran once each, on real processes and four shared cores, with scripts that are not kept.

| what | result |
| --- | --- |
| The review's lead: a former primary loses a new subscriber's messages, as in [B272](../bugs/272-loading-node-loses-messages.md). The primary was paused for 2.5 s, and its successor took 60,000 writes. Sixty connections subscribed in turn as it resumed, and a message followed each. Six rounds. | None of 360 was missed, on 0.3.0 or after the fix. So it did not show, and has no number. The run did not check that any of them came while the node had no service. B272's fix covers that state, whatever its reason. |
| Lost wake-ups in [the new turns](../decisions/a-turn-for-all-keys.md). Twelve workers in two databases popped from one to four of five lists, some with 600 more keys and some with timeouts of 1 ms. Four clients sent pushes, plain pops, swaps and flushes at once. After each round, no worker might wait for a list that had an item. | None did, in 3,486 rounds and 57,295 pops. |
| [B304](../bugs/304-slow-listeners-delay-invalidations.md)'s scene with 800 listeners | The other cache was stale for under 0.05 s. |
| [`RESET` and `AUTH`](../bugs/377-reset-escapes-stranger-limits.md) in turn over TLS, 2,000 times on one connection | Every reply was right. Left alone after the last, it was closed in 10.0 s. |
