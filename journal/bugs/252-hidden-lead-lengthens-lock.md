# B252: a clock's lead that a slow link hides lengthens a time to live (open)

Found by reasoning, while [the steady clocks](../decisions/steady-clocks.md) were built. The first cluster clock had it too.

**How it shows.** The primary's clock is 0.35 s ahead, and all that it sends has been as late ever since the clock went wrong. A lock of 1 s lasts 1.36 s. No key ends early.

**Cause.** The primary sees just what it would see with right clocks and a slow way in, where counting from any earlier time would end the lock early.
[The decision](../decisions/steady-clocks.md#what-cannot-be-done) has the argument. The error is under about 1 s, since a peer with a longer round trip gives way to a quicker one that disagrees.

**Test.** `tests/bugs/clock/hidden_lead_lengthens_lock.py` is expected to fail.
