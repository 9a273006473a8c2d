# B257: one clock's jump ends keys early while the cluster waits for `reset-clock`

The author of [the steady clocks](../decisions/steady-clocks.md) suspected it, and the clock's simulator showed it.

## How it shows

Every wall clock was a day ahead, and has been set right. Before `reset-clock` is run, one node's monotonic clock jumps a day ahead. All three nodes follow, and every key that had under a day left is gone.

## Cause

A node whose wall clock is behind the log's time took the latest of its peers' steady clocks, on the ground that its own is the one wrong clock. When all wall clocks are behind, every node reasons so, and nothing pulls a steady clock back.

## Fix

In that state the steady clocks vote, as the wall clocks otherwise do: each is held between the time that two have reached and the time that two have not passed. The jump then gains under 0.5 s, while the node times new round trips.

**The price.** A restarted node begins at its log's time. If all but one of three or more restart, they outvote the one that ran on, and their outage does not count. That was already so when all restart, and a key that lasts longer does less harm than one that is lost.

**Two nodes still follow the later clock.** A node that has restarted has no other source of the time. And if it kept its own, the log would still gain 0.15 s with each heartbeat, since a backup is raised to the log's time and the primary may run that far past it.

## Test

`crates/cluster/src/clock/tests/ahead_of_walls.rs`, and `tests/bugs/clock/jump_while_log_is_ahead.py`, which still shows it on two nodes.
