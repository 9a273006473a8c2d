# B91: a node that cannot open connections was not heard by nodes that restart

Found by a review of the fix for B32.

## How it showed

`tests/bugs/failover/only_copy_cannot_call.py restarts`, in the attack on [B32](032-leader-that-cannot-call.md). The primary's name lookups fail, and the other three nodes are restarted one by one.
After the last there was no primary, and `status` said that the newest writes may be only on the first node. Nothing was lost.

## Cause

Each node sent its reports on a connection of its own making. A node that has restarted is not trusted, so the election needed the word of the node that could not call, and could not get it.

## Fix

Two attempts in the fix for B32 had not been enough. A stream of the log was called back for, but that was asked on a control connection. And a primary that can call nobody
hands over, but it stays in the sync set, and is needed again when its successor restarts.

Now reports and checkpoints are called back for too (`cluster/src/callback.rs`). A node whose control call has failed asks for that on the connection that the other node made, once a second.
It goes on calling meanwhile, and uses whichever connection comes first. So two nodes work together as long as either can open connections.

## Test

The script, and `a_node_that_cannot_be_called_hears_the_others_after_a_restart_and_gets_a_checkpoint` in `crates/cluster/tests/cluster/callback.rs`. Both fail without the fix.
The state machine has not changed, and does not know who called, so the simulator has no new fault.

## Cost

The peer protocol is version 8. A control connection that is called back for takes one more thread at each end, and comes 0.2 s after the peer's own, or 2 s if calls time out.

## What remains

Two nodes of which neither can call the other are cut off, as by a partition. An operator's command that has to be passed on fails at a node that cannot call, and has to be given to another.

## Attack

A second engineer read it for what one-way faults now do to leases and elections. A call back passes the usual handshake, and begins with the digests, as any control connection does.
Leases and freshness are timed by their sender's own clock, so the way that a message takes cannot lengthen them. A sender uses one connection at a time, and what the last one still delivers is a late message, which the simulator has.
A fault that lets old connections live and stops new ones in one direction was a one-way partition after a restart, and is now none. The scripts of B31 to B42 pass.

A tester then ran [B92's model check](092-slow-write-under-locks.md#attack) while every `connect` of one node failed. Which node it was changed 34 times, and each time one to three nodes were killed and started.
One of the two runs also had pauses and switchovers. There was always a primary again, every node served again, and no answer was wrong.
