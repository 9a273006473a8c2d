# B290: a slow script's key ends before `TIME` says so

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

A script sets a key to 10 with `PXAT` a second after `TIME`, at once calls `DECR`, and works for 2 s. `DECR` gives -1, and a key of -1 with no deadline is committed.

## Cause

After two runs that were lost to deadlines, a slow write *aims*: it judges deadlines by the time at which it will commit. `TIME` still read the node's clock, which was seconds before that.

## Fix

[One rule for time](../decisions/one-rule-for-time.md): in a script or a block, `TIME` gives at least the time by which its view judges deadlines. In an aimed run it therefore stands still at the aim.

Letting it run on from the aim was rejected. The script could then store a time that had not come when it committed, and the next script would read an earlier one.

## Test

`slow_script_expires_its_own_key.py`, and a unit test in the server's `commands/mod.rs`.

## Cost

By reading, a script that spins until `TIME` has advanced, and whose keys also keep expiring, misses every aim and is refused in the end. It used to commit, with keys that had ended early.
A script or a block that calls `TIME` is refused while the clocks differ by over 2 s.
