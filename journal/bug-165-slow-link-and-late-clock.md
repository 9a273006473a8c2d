# B165: a slow link and a late clock together ended a lock early (open in part)

It was what [B109](bug-109-slow-link-ends-lock-early.md) had left, and was then staged.

## How it showed
What was sent to one node took 0.35 s, its wall clock was as much behind, and it became the primary. It gave out a lock of 2 s, the link cleared, and another client got the lock after 1.66 s. Either fault alone is borne.

## Cause
Its wall clock and the late readings agree, so it lags without knowing. It cannot know: right clocks and a slow way *out* give the same readings and round trips. Prompt readings then made it step.

## Fix
In part. A primary remembers the longest round trip while it sets deadlines. It slews off as much lag as that could have hidden, and sets no deadline meanwhile, where it used to step.
The first try also counted round trips that a jump of its own clock had lengthened, and failed `jumps_end_no_key_early_however_small_and_many`.

If the role moves within those seconds, the successor still steps. It could be told to slew too, and that was not built. A backup's clock lags whenever its primary's last messages were late,
which is usual before a failover, so deadlines would often be refused for seconds after one.

## Test
`nor_does_it_if_a_wall_clock_is_behind_too` (`clock/agreement/tests/jumps.rs`), and `tests/bugs/lock_ends_early_after_congestion.py behind`. With `behind moved` it is expected to fail.

## Cost
When such a link clears, deadlines are refused for 5 s after a delay of 0.35 s, and keys go up to that delay late.
