# B252: a clock's lead that a slow link hides lengthens a time to live (open)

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
As it is, the lock still ends within its time to live of its *reply*, which the same slow link delays.

**Test.** `tests/bugs/clock/hidden_lead_lengthens_lock.py` is expected to fail.
