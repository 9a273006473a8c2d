# B241: a log of over about 230,000 epochs stops all elections

This is what remains of B239, and was found while mending that.

**Cause.** A request to follow lists every epoch of the log, and a control connection takes 4 MiB. By reckoning that is 230,000 to 300,000 epochs, while the 4 GiB that are kept for an absent member could hold a million.
The request is repeated every 50 ms until it is answered, so on a slow link a shorter list can hold up elections too. That was not measured.

**Fix.** A request names only the newest 1,024 epochs. That is exactly the request of a node whose log was trimmed there, so no rule changes: the source finds the same common end, or none and sends a checkpoint.
That alone did not pass the test: a start looked up each epoch's id by a scan, which took over 20 s. That and the matching of two logs now use binary search.

**What is left.** Two rarer exchanges still list every epoch, and fail at the same size: the search for damaged records (B248), and the first election after a recovery. Both look for where logs part, so neither may drop the old epochs.

**Test.** `many_epochs_stop_elections.py` with 330000.
