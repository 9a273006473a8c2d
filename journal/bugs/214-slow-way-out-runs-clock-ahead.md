# B214: with right clocks, a slow way out runs the clock ahead

**Found by** the tester who found [B213](213-slow-backup-lets-fast-clock-lead.md).

**How it shows.** Two of three nodes are up, and for 9 s what the primary sends is 0.95 s late. Afterwards `TIME` is 0.4 s ahead, and keys end 0.25 to 0.31 s early, 2 times in 2. That breaks P30 and P114.

**Cause, fix and cost.** Those of B213.

**Test.** `tests/bugs/clock/slow_way_out_runs_clock_ahead.py`, and `the_clock_does_not_slew_to_a_time_that_only_may_have_come` in `clock/agreement/tests/jumps/schedules.rs`.

**A short `PTTL`.** The tester also saw that with a way out of 0.4 s, the primary's `PTTL` of older keys reads 0.3 s short. It counts from the same time as new deadlines, so it is the least that can be left if a lag is hidden. The key still ends on time.
That is the safe direction: the holder of a lock gives up or renews too soon, and never too late. One who waits that long for a lock finds it still held, and must ask again. It was left as it is.

**Attack.** See [B213](213-slow-backup-lets-fast-clock-lead.md).
