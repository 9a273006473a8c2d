# B212: a restarted node keeps its wrong clock behind a slow link

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). A wrong clock can no longer pull the log's time ahead, and `lopsided` passes. Short times to live are refused meanwhile: see [B251](251-lone-pair-refuses-deadlines.md). The rest of this page describes the clock that they replaced.

Mended while each way of the link takes under about 0.25 s. **Found by** a tester who attacked the fix for [B188](188-restart-forgets-hidden-lag.md), which caused the part that is mended.

**How it shows.** Two of three nodes are up, and their link takes 0.2 s each way. The backup restarts at once, with a wall clock 0.8 s ahead.
Deadlines are refused for 8 s while the cluster's clock slews to the wrong one, and a `PXAT` key ends 0.7 s early, 3 times in 3. That breaks P30 and P114.

**Cause.** A starting node adopts a peer's holdover clock if its own differs by over twice the peer's error. The doubling is there to allow for delay.
B188 added the round trip to that error, so delay counted three times over, and on both sides. The node kept its own clock, and of two clocks the cluster follows the later.

**Fix.** The round trip takes the place of the doubling if it is longer, and only on the side where lateness can explain a difference (`clock/holdover.rs`).

**What is left.** The primary's holdover clock is only as sure as the slower way of the link is quick. A wrong clock within that doubt is not refuted, and the cluster's clock leads by up to that delay, which a lease keeps under 0.5 s.

**What was tried.** Of two holdover clocks, slewing only to 0.5 s short of the later, and leaving the rest to the allowance. The seeded restarts then passed with delays of up to 0.45 s.
But two nodes that start in disagreement then set deadlines with a lag of 0.6 s, and `with_one_wrong_clock_every_deadline_is_kept_or_refused` ended a time to live 72 ms earlier than it permits, even once it counted the allowance.
That was not traced. It would have taken two looser tests, and was dropped.

**Test.** `tests/bugs/clock/restarted_node_keeps_wrong_clock.py`, which with `lopsided` is expected to fail.
`one_of_two_nodes_that_restarts_with_a_wrong_clock_does_not_move_the_time` in `clock/agreement/tests/jumps/schedules.rs` failed for 20 seeds of 300 without the fix.
