# B257: one clock's jump ends keys early while the cluster waits for `reset-clock`

The author of [the steady clocks](../decisions/steady-clocks.md) suspected it, and the clock's simulator showed it.

## How it shows

Every wall clock was a day ahead, and has been set right. Before `reset-clock` is run, one node's monotonic clock jumps a day ahead. All three nodes follow, and every key that had under a day left is gone.

## Cause

A node whose wall clock is behind the log's time took the latest of its peers' steady clocks, on the ground that its own is the one wrong clock. When all wall clocks are behind, every node reasons so, and nothing pulls a steady clock back.

## Fix

In that state the steady clocks vote, as the wall clocks otherwise do: each is held between the time that two have reached and the time that two have not passed. The jump then gains under 0.5 s, while the node times new round trips.

**The price.** A restarted node begins at its log's time. If all but one of three or more restart, they outvote the one that ran on, and their outage does not count. That was already so when all restart, and a key that lasts longer does less harm than one that is lost.

That left two nodes following the later clock, as 0.3.0 does. A node that has restarted has no other source of the time.

## The fix for two nodes

It was made after the review of 0.3.0. A node *keeps time* once its steady clock has agreed with a peer's while no wall clock told the log's time. It stops if its wall clock catches up, or the log passes its steady clock.

1. Such a node is raised by one peer, or to the log's time, only by as much as the round trip may have hidden. One that has just started still takes its peer's clock.
2. If its two clocks count differently between two updates, it takes the lesser. So a jump of its monotonic clock alone is never counted, even while its peer is down.
3. Wall clocks that are behind the log do not bound how late the time can be. Without this, two nodes that disagreed would have shown keys that were due by the later clock.

The first form asked for agreement within 50 ms and then allowed no raise, which left out distant nodes.
Holding the log's time whenever only two nodes are up in this state was rejected. No lock would end until an operator came, though no further clock had gone wrong.

**The price.** If both clocks of one of the two jump together, or miss a pause, nothing tells which node is right. What needs the time is then refused until a third node starts or the clocks are mended and reset. The node that had missed a pause used to follow the other.
No message or format has changed.

A node that starts still took its only peer's clock, even after both clocks of that peer had jumped: [B502](502-starting-node-follows-lone-peers-jump.md).

## Test

`crates/cluster/src/clock/tests/ahead_of_walls.rs` has 60 jumps of either clock or both, on either of two nodes. The log never led by more than 0.16 s. The mutations `FollowLaterClock` and `TrustWallsBehind` are noticed, and 3,000 seeded schedules pass.

`tests/bugs/clock/jump_while_log_is_ahead.py` passes on two nodes and on three. With one node of 0.3.0 the key stayed in all four cases, of which node is old and which jumps, one run each. With two it was lost.
