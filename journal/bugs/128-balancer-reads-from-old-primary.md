# B128: HAProxy's write port read from a backup after a switchover

A tester of the clients gave the lead, and the work on [B95](095-reader-stays-on-old-primary.md) confirmed it.

## How it showed

With `deploy/haproxy.cfg`, a client of the write port reconnected after a switchover, and reached the old primary. In each of three switchovers about 300 of 2,100 reads missed a write that had been acknowledged before them.

## Cause

HAProxy drops a node after two failed checks, which takes up to a second. By then the old primary served reads as a backup.

## Fix

For 1.5 s after a node has passed `/primary`, a new connection counts as one that came for the primary, and B95's rule turns it away. Meanwhile the node fails `/backup`, so that readers are not sent there.
A node that has restarted remembers none of this, so the file also has HAProxy drop a node at its first refused connection.

## Test

`an_old_primary_serves_no_reads_while_a_balancer_may_take_it_for_the_primary` in the monitor's tests, which fails without the fix. With HAProxy itself, by hand, no read missed a write.

## Cost

Where `/primary` is asked, an old primary takes new readers up to 1.5 s later.

## Attack

HAProxy ran with the shipped file, and readers of the write port were checked against a writer's acknowledgements. No read missed a write after five switchovers, two double ones, one there and back, or a pause.
Some did when the primary was restarted at once, after SIGTERM or SIGKILL. That is [B136](136-balancer-reads-from-restarted-primary.md).
