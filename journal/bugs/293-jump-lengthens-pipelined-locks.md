# B293: a jump of the primary's monotonic clock lengthens locks

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

The primary's monotonic clock jumps 0.4 s during a pipeline of `SET … PX 1000`. Some of the locks last 1.39 s.

## Cause

A time to live counted from the steady clock, which had the jump in it, but was judged by a check from before the jump. Peers' readings run on by the same monotonic clock, so they seemed to agree.

## Fix

[One rule for time](../decisions/one-rule-for-time.md): a step of over 0.1 s between two updates of the clock counts as a possible error, until a check that was asked for after it has come. Times to live leave it out, if their request came before it.
If the wall clock has not counted the step, it was no stall, and a time to live that it could lengthen by over 5% plus 0.1 s waits.

The first try made them wait after every such step. The seeded test `with_right_clocks_a_node_that_has_a_lease_refuses_nothing` failed, since a stall is such a step too.

With that first try the script still saw 1,121 ms. The log's time may run 0.15 s ahead before the jump is taken back, and times to live count from there. So short ones also wait while the log is ahead of the clock.

That left a jump of *both* clocks, which looks like a stall, as any jump does until the next update. The log's lead of 0.15 s was then up to 50 ms too much for a time to live under a second.
The fix of [B252](252-hidden-lead-lengthens-lock.md) keeps that lead to 0.1 s. `no_jump_puts_the_log_ahead_by_more_than_a_time_to_live_may_gain` failed before it.

Going by the check's age was rejected: behind a slow link every check is old, and short times to live would always be refused.

## Test

`jump_lengthens_pipelined_locks.py`, and `a_check_from_before_a_jump_lengthens_no_time_to_live` in the clock's tests.

## Cost

After a jump of 0.4 s, times to live under 6 s wait for one more round trip. Each group of requests does a few more additions. Not measured.
