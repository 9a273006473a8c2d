# B189: a distant primary's successor refuses deadlines, though all clocks are right

**Found by** the [check of the promises](../measurements/promise-checks.md#the-third-series-b162-on). The mend of [B178](178-one-slow-backup-and-late-clock.md) caused it, and names it as a cost. It broke P114.

**How it shows.** What the primary sends is 0.35 s late for some seconds, and then it is killed. Its successor takes plain writes, but answers `SET` with `PX` with "TRYAGAIN the nodes' clocks disagree" for about 4.2 s.
It showed in 10 runs of 12, and in none of 3 on `e41302e`. Nothing is lost, and no answer is wrong.

**Cause.** As B178 says, the successor cannot tell this from a late clock, and so slews where it used to step.

**Fix.** That of [B188](188-restart-forgets-hidden-lag.md), which has the cost. The predecessor's deadlines already allow for the lag, so the successor steps at once.

**Test.** The scene `deadlines_after_a_distant_primary` of `tests/promises/spot_checks.py`, and `the_successor_of_a_distant_primary_takes_deadlines_at_once` in `clock/agreement/tests/jumps/schedules.rs`.

**Attack.** With the fix of [B188](188-restart-forgets-hidden-lag.md), which is the same.
