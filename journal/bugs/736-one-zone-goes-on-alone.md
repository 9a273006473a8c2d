# B736: two zones elect without a third that has gone on alone

A tester of real processes found it, in the last release too.

## How it showed

Of four nodes, two shared a zone, and the other two were cut off and kept running. The operator followed the manual for a single zone that is left: add a member in another zone, or restart a node without its zone. Writes were saved. Then those nodes went away, etcd was put back, and the cut healed. The other two elected without the writes.

## Cause

Trusted nodes could go on without one whole domain, since any later history needed two. But the two nodes of one zone can change the value so that they are enough.

## Fix

Trusted nodes that are out of touch may miss one member, not one domain.

| option | cost |
| --- | --- |
| count nodes (chosen) | The loss of a zone with several nodes needs a confirmation, if etcd is also away for over 5 s. |
| have additions and new zones noted in two domains | The last zone could never go on, which is what those remedies are for. |

## Test

The story that `MissWholeZone` breaks, in `sim/tests/sim/restores.rs`. A story in `unattended.rs` demanded the old rule, with 8 s without etcd. It keeps that for a single node, and has 3 s for a zone of several. Another asserts the wait after 8 s, and that a confirmation loses nothing.
One in `zones.rs` cut the other zones off for 5 s before the loss, which to them is this very scene. It now asserts the wait, and a failover with no operator after 3.5 s.
