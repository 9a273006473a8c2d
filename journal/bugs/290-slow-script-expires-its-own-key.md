# B290: a slow script's key ends before `TIME` says so

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

A script sets a key to 10 with `PXAT` a second after `TIME`, at once calls `DECR`, and works for 2 s. `DECR` gives -1, and a key of -1 with no deadline is committed.

## Cause

After two runs that were lost to deadlines, a slow write *aims*: it judges deadlines by the time at which it will commit. `TIME` still read the node's clock, which was seconds before that.

## Fix

[One rule for time](../decisions/one-rule-for-time.md): in a script or a block, `TIME` gives at least the time by which its view judges deadlines. In an aimed run it therefore stands still at the aim.

That alone was the first fix. But a script that spins until `TIME` has advanced would miss every aim, and three of this review's scripts spin in that way.
So a run that has read `TIME` four times and has missed its aim is ended, and in the later runs `TIME` runs on from the aim. Their reply waits until the last time that they were told has come.

Letting it always run on was rejected, since a script can then store a time that has not come when it commits.

## Test

`slow_script_expires_its_own_key.py`, unit tests in the server's `commands/mod.rs` and the store's `told_time.rs`, and `a_script_that_waits_for_the_time_beside_its_own_expiring_key_is_answered`.

## Cost

An aimed script that waits for `TIME` takes one more run, and the wait for its reply. If it stores a reading, others can see that up to the script's length before it has come.
Avoiding that would take holding the log's time, and so every writer, for as long.
A script or a block that calls `TIME` is refused while the clocks differ by over 2 s.
That became [B489](489-slow-script-commits-future-time.md), whose fix replaces the clock that runs on.
