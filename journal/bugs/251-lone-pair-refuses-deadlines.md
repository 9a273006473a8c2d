# B251: two lone nodes whose clocks disagree refuse deadlines (open)

It is the price of [the steady clocks](../decisions/steady-clocks.md), and was known when they were built.

**How it shows.** Only two nodes hear each other, and their clocks have started or drifted over 0.1 s apart. Short times to live are refused, and beyond 2 s all deadlines, until a clock is set right.
A clock that steps while its node runs, or that restarts behind the log's time, does no harm.

**Cause.** Neither node can tell which clock is wrong. The first cluster clock guessed, and so passes this script. But a wrong guess ended keys early, as in [B212](212-restarted-node-keeps-wrong-clock.md).
[The decision](../decisions/steady-clocks.md#what-cannot-be-done) shows that no rule is right in both cases.

**Test.** `tests/bugs/clock/lone_pair_refuses_deadlines.py` is expected to fail.
