# B592: `accept-loss` says that nothing is lost, and then gives up writes

Found by a tester of the fixes to elections and recovery.

## How it showed

After a power cut with a lost disk and a member gone, the dry run printed `--after 0`. The node with the writes was then killed, and the command went on without 100 of them. Before B85's fix it refused.

## Cause

That fix's wait shows position 0, since a rollback could have cost any write. So neither `--after` nor the remembered position guards anything.

The same was true of every other offer of position 0, such as that on a recovered value with a member away.

## Fix

The operator consents to an `Offer`: the position, the end of the log that would be kept, and whether a member has shown that the coordinator went back.
The dry run prints the last two as `--keep`, and the node remembers them as it does the position. One function checks them when the command comes, and again just before the swap.

It refuses if that log is gone, if a log of another history would win by its higher epoch, or if a member has objected since. A better log of the same history is welcome.
Another history may also turn up after the swap, if the forced leader fails before it writes. On a recovered value that one won without a word. The cluster now stops, and asks again.

Showing the position that holds without a rollback was rejected. A history that is out of sight may have begun with an accepted loss, so that position could be false.

## Test

`tests/bugs/data_loss/loss_of_nothing_loses_writes.py`, also with `elsewhere`, which asks a node that has shown nothing. Both fail without the fix.
In `sim/tests/sim/losses/offers.rs`, the weakening `IgnoreOutlook` breaks each of four stories on every seed.

## Cost

One more option, and one more field in `status --json`. A node of 0.3.0 cannot check `--keep`, so the command refuses to pass it to one.
