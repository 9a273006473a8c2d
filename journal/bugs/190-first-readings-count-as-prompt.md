# B190: a starting node's first readings count as prompt, and a lock ends early

**Found by** a tester who attacked the fix for [B186](186-deaf-backup-counts-as-prompt.md).

**How it shows.** One of three wall clocks is 1.8 s behind. All nodes restart, and the first two rightly refuse deadlines. The third starts behind a link that takes 1.8 s.
As its first message arrives, the primary grants a lock of 6 s by a clock that lags 1.46 s. The link clears, and the lock has a second holder after 4.5 s. That breaks P30.

**Cause.** A stamp with no echo has a round trip of 0, and `is_deaf` exempts a peer's first second (`clock/witnesses.rs`). That assumed that the clock was right before, but after a start it may already lag.
The late reading sides with the wrong clock, so no doubt arises and no hidden lag is noted.

**Fix.** A reading with no echo can be any amount late from the first message on, and none is used before its stamp has been looked at.
That alone would let a clock that is ahead refuse deadlines whenever a third node starts. So for a peer's first second the utmost from before still holds: the newcomer can neither lower it nor raise it.
The rest is the rule of [B188](188-restart-forgets-hidden-lag.md).

**Test.** `tests/bugs/clock/first_readings_count_as_prompt.py`, and `the_first_readings_of_a_node_do_not_count_as_prompt` in `clock/agreement/tests/jumps/schedules.rs`.

**Attack.** With the fix of [B188](188-restart-forgets-hidden-lag.md), which is the same.

**The script needs `barred`.** Without it, the present script showed the bug on f9b4d84 in 1 run of 6: one passed, and four got no lock at all. With it, it showed in 5 of 5, so that is now a case too.
