# B251: two lone nodes whose clocks disagree refuse deadlines (open)

It is the price of [the steady clocks](../decisions/steady-clocks.md), and was known when they were built.

**How it shows.** Only two nodes hear each other, and their clocks have started or drifted over 0.1 s apart. Short times to live are refused, and beyond 2 s all deadlines, until a clock is set right.
A clock that steps while its node runs, or that restarts behind the log's time, does no harm.

**Cause.** Neither node can tell which clock is wrong. The first cluster clock guessed, and so passes this script. But a wrong guess ended keys early, as in [B212](212-restarted-node-keeps-wrong-clock.md).

**No fix is possible.** Nodes P and Q hear only each other. Q is stopped, and starts again with a wall clock that is *d* ahead of P's. There are two histories, each with one wrong node:

1. Q's clock was set ahead by *d* while it was down.
2. P's machine was paused for *d* while Q was down, and both of its clocks missed that.

Every reading, message and file of both nodes is the same in the two, which `a_restart_with_a_clock_ahead_cannot_be_told_from_a_pause_of_the_other_node` shows. So any program answers the same in both.

- *A key whose deadline lies between the two clocks,* over 0.25 s after P's and over 2 s before Q's, must be present in the first history and gone in the second. Only a refusal is right in both. Such deadlines exist once *d* is over 2.25 s, and any new time of day comes to be one.
- *A new time to live t* is logged as one deadline, P's time plus *x*. Let the wrong clock be set right at once. The key then lasts *x* in the first history, and *x − d* in the second. It may end 0.25 s early or last 0.1 s and 5% longer, so no *x* serves once *d* is over 0.35 s and 5% of *t*. In the script *d* is 5 s and *t* is 1 s.

The first holds for every design. The second holds while a deadline is one number on one time line, as the stored format has it. A second line for such keys, which is joined to the first once the time is known, would avoid it.
That needs a new format for every deadline and for the expiry index, and those keys could still tell no `EXPIRETIME`. It was not built.

A third node that is up and unheard adds no reading, so the same holds. One that is heard and hears nobody gives only a lower bound, which can show that a clock is behind, but never that one is ahead.

etcd's clock could be a third vote. But its API tells no time of day, and the cluster must serve while etcd is down.

The manual's table refuses from 0.1 s and 5%, not 0.35 s. The 0.25 s between cannot be spent twice: the log's lead needs 0.1 s of it, and the rest would end locks early on purpose.

**Test.** `tests/bugs/clock/lone_pair_refuses_deadlines.py` is expected to fail.
