# B252: a clock's lead that a slow link hides lengthens a time to live

Found by reasoning, while [the steady clocks](../decisions/steady-clocks.md) were built. The first cluster clock had it too.

**How it shows.** The primary's clock is 0.35 s ahead, and all that it sends has been as late ever since the clock went wrong. A lock of 1 s lasts 1.36 s. No key ends early.

**Cause.** The primary sees just what it would see with right clocks and a slow way in, where counting from any earlier time would end the lock early.
[The decision](../decisions/steady-clocks.md#what-cannot-be-done) has the argument. The error is under about 1 s, since a peer with a longer round trip gives way to a quicker one that disagrees.

**Two more attempts,** after the review of 0.3.0. Both were built, and taken out.

| attempt | outcome |
| --- | --- |
| Refuse a time to live that the round trip could lengthen by over 5% plus 0.1 s | Four of the clock's tests fail. With right clocks, any slow link refuses short times to live, which is B113 again and breaks a promise after one fault, to keep one after two. |
| Count from when the check was asked for, which rule 3 allows | The script's lock lasts 1.17 s, and it passes. But with right clocks and a slow way in, a lock then starts before it is granted, by the delay less 0.15 s. Two of the clock's tests fail. |

The second never starts a lock before its request came, so a holder that counts from its sending is safe. It was rejected since it swaps a late end after two faults for an earlier one after a single fault, and would need those tests loosened.

**Fix.** The second attempt, but only for as much as no earlier round trip has ruled out. The argument above looks at one moment, and a node has a history.

A peer's reading lags the node's clock by the way in plus the node's lead. A lead grows only by drift, of 5%, and by steps, which the node sees. So a lag that came more suddenly is the link's, and the rest *may* be a lead (`clock/hidden_lead.rs`).
A time to live counts from that much earlier, less the 0.1 s that it may gain, and never from before its request came or the peer's reading. The log's time leaves the same out, since nothing counts from before it.

In the script a lock of 1 s lasts 1.11 s. The tests that the second attempt broke pass unchanged, since their links slow down after the nodes have met.

Refusing while no round trip bounds the error was weighed again. Nodes with right clocks that start behind a slow link have no such bound either, and the manual promises that they refuse nothing.

**What it assumes.** A lead is missed if it grows exactly as a way in that had slowed gets quicker again, while the way out slows by as much. It is also missed for a while if both clocks run over 5% fast behind a slow way out, with no step of 20 ms.
Each gives the readings of right clocks and a link that slows. Counting from the request's arrival in every case would cover them, at the second attempt's price.

**Test.** `tests/bugs/clock/hidden_lead_lengthens_lock.py`, and `a_lead_that_a_slow_way_out_hides_lengthens_no_time_to_live`, which has a wrong start, jumps and drift. Both failed before the fix.
The seeded schedules' judge had allowed a time to live to start a round trip late. It allows none, and 3,000 schedules pass.

**Cost.** With right clocks, and a way in that takes over 0.1 s and always has, a time to live counts from nearer its request's arrival than its grant. Jitter and stalls make a link that slowed later look the same in time.
The log's time stops 0.1 s after the clock's last update, where it was up to 0.15 s. Each group of requests does a few more additions. Speed was not measured.
