# B241: a log of over about 230,000 epochs stops all elections (open)

This is what remains of B239, and was found while mending that.

**Cause.** A request to follow lists every epoch of the log, and a control connection takes 4 MiB. By reckoning that is 230,000 to 300,000 epochs, while the 4 GiB that are kept for an absent member could hold a million.
The request is repeated every 50 ms until it is answered, so on a slow link a shorter list can hold up elections too. That was not measured.

**Why it is open.** The cure is to send only the newest epochs, and to treat logs that part before those as if they had been trimmed. That changes a rule of replication, and there was no time to prove it in the simulator.
A tester's real switchovers made about 500 epochs a minute, so it takes at least eight hours of nothing else.

**Test.** `many_epochs_stop_elections.py` with 330000, which is expected to fail.
