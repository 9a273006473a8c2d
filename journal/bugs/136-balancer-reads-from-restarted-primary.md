# B136: HAProxy's write port read from a primary that had been restarted

Found by an attack on the mend of [B128](128-balancer-reads-from-old-primary.md).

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

## After a crash

A primary that was killed, and started again within a second by something other than that unit, still got the write port's readers for the rest of that second. Two reads missed a write in nine such kills.
Now a process leaves the empty file `balanced` in its folder before it first passes `/primary`, and a start that finds it waits 1.5 s before it opens any port (`cluster/src/balancer.rs`). An orderly stop removes it.
`a_primary_that_was_killed_opens_no_port_while_a_balancer_may_take_it_for_the_primary` shows that. To have every start wait was dropped, since it would slow clusters that have no balancer.

The cost is those 1.5 s, and one check that may wait 0.2 s for the disk. If the file cannot be made, the node says so in its log and passes the check all the same, or a full disk would shut out the deletions that mend it.

## Attack

With HAProxy and the shipped file, no read missed a write in 49 restarts by SIGTERM. Some did when the role was handed over and straight back: [B149](149-promoted-node-serves-write-port.md).

**Attack on the file `balanced`.** It held on full tmpfs and ext4, a frozen disk, copied folders, backups and a kill during the wait. With no free inodes the file was never made: [B176](176-balancers-file-not-retried.md).
