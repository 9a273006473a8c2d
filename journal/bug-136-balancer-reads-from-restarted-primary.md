# B136: HAProxy's write port read from a primary that had been restarted

Found by an attack on the mend of [B128](bug-128-balancer-reads-from-old-primary.md).

## How it showed

The primary got SIGTERM and was started again at once, as by `systemctl restart`. In eight such restarts, 11 reads through the write port missed an acknowledged write. The client paused for half a second before it reconnected.

## Cause

With little data the node was back as a backup before two checks had failed, and no client had found its port closed. The new process did not know that it had passed `/primary`.

## Fix

A node that is told to stop does not exit until 1.5 s after it last passed that check. After a crash, `deploy/abreast.service` waits 2 s anyway.

## Test

`a_primary_that_is_stopped_cannot_be_restarted_while_a_balancer_may_take_it_for_the_primary` in the monitor's tests. With HAProxy itself, by hand, no read missed a write in 14 restarts.

## Cost

Where `/primary` is asked, a primary takes up to 1.5 s longer to exit. It has handed over by then.

## What remains

A primary that is killed, and started again within a second by something other than that unit, can still get the write port's readers for the rest of that second. Two reads missed a write in nine such kills.
The documents say to wait.

## Attack

With HAProxy and the shipped file, no read missed a write in 49 restarts by SIGTERM. Some did when the role was handed over and straight back: [B149](bug-149-promoted-node-serves-write-port.md).
