# B165: a slow link and a late clock together ended a lock early

It was what [B109](109-slow-link-ends-lock-early.md) had left, and was then staged.

## How it showed
What was sent to one node took 0.35 s, its wall clock was as much behind, and it became the primary. It gave out a lock of 2 s, the link cleared, and another client got the lock after 1.66 s. Either fault alone is borne.

## Cause
Its wall clock and the late readings agree, so it lags without knowing. It cannot know: right clocks and a slow way *out* give the same readings and round trips. Prompt readings then made it step.

## Fix
At first a primary remembers the longest round trip while it sets deadlines. It slews off as much lag as that could have hidden, and sets no deadline meanwhile, where it used to step.
The first try also counted round trips that a jump of its own clock had lengthened, and failed `jumps_end_no_key_early_however_small_and_many`.

If the role moved within those seconds, the successor still stepped. The mend of [B178](178-one-slow-backup-and-late-clock.md) tells it of the lag, so that it slews too.

## Test
`nor_does_it_if_a_wall_clock_is_behind_too` (`clock/agreement/tests/jumps.rs`), and `tests/bugs/clock/lock_ends_early_after_congestion.py behind`. For a successor, `behind moved` and `a_successor_does_not_step_over_the_lag_that_its_predecessor_could_not_see`.

## Cost
When such a link clears, deadlines are refused for 5 s after a delay of 0.35 s, and keys go up to that delay late.

## Attack
A tester broke the first fix with a delay of over 0.6 s from one backup: B178.

**Later.** The mend of [B188](188-restart-forgets-hidden-lag.md) put the allowance in the deadline, in place of a lag that is remembered and slewed off. The refusals after a link clears went with it.
