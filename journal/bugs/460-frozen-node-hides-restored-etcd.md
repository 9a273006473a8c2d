# B460: a hidden restore of etcd still loses writes, with a frozen node or a later member

Found by a tester of the fix for [B350](350-leases-hide-restored-etcd.md). 0.3.0 has it too. The frozen node was mended first, and the rest as the last section says.

## How it shows

As in B350: the snapshot has the sync set a, b; later writes are on a and c; a loses its disk; c is away; and 400 leases hide the restore. a and b then serve the old data if either of these holds:

- b was frozen since the snapshot, and never restarted;
- c was added after the snapshot.

## Cause

A node that never restarted is trusted, and is a quorum by itself in a set of two. Only an election among restarted nodes waits for every member. And that knows only the members of the restored value.

## Fix

A node that has been paused, or without the coordinator, no longer vouches for the value: [the decision](../decisions/latest-value.md), which also has the cost.
It shows that the later member's scene is the very state of a power cut that costs one disk, so no rule can stop the one and not the other. The same holds if the primary's disk is rolled back with etcd.

The first thoughts were these:

- For the frozen node, the election could also wait for every member if a disk is lost, and each trusted node has been out of touch with etcd since it was last fresh.
  But then a cluster that is down to two nodes would need `accept-loss` after losing a machine that also ran etcd's leader.
- Remembering etcd's last Raft term and index would not do. The term is the same after this restore, and the leases take the index past the old one.
- For the later member, nothing on a, b or in the value shows that it exists. Only a surer sign of the restore itself would help.

A second attempt put etcd's Raft term in the stamp, since no leases can raise that. With an etcd that had been restarted twice, the hidden restore was then noticed, **and the writes were still lost**.
The recovered value names only a and b, and goes on with one empty disk, as it does after the loss of a machine that held both the primary and etcd. So no sign of the restore is enough, and the change was dropped.
What is left is to ask for an operator after every whole restart or recovery that finds one disk empty. The simulator's random runs forbid even [a much narrower rule](582-known-lost-disk-counts-as-heard.md).

A third attempt covered only restores that are noticed. `Recovery` kept the old leader's name, and no election went on while that member reported lost data.

| the name is kept | outcome |
| --- | --- |
| from the newest copy, in every recovery | Six of the simulator's stories fail. Most have every member back, and must go on with no operator. |
| only until a disk shows a later value than the snapshot | `added control` passes, in two runs of two, and so do the random runs. A new story loses a write without the rule. Four old stories fail. |

The second form was left unfinished for lack of time, and is worth finishing. Those four probably fail because the simulator's `Recover` keeps the name too, which `abreast recover` did not.

[B583's fix](583-short-etcd-outage-blocks-failover.md) adds a third scene, in which two running nodes are cut off. It has no script.

## Test

`frozen_node_hides_restored_etcd.py`, plain and with `added`. The first passes, and failed without the fix. The second failed until the next section. So did `added control`, whose restore is not hidden at all. That fails on 0.3.0 too.

## Under the fault model

It is mended. By [the fault model](../decisions/fault-model.md), a member is added only once two nodes with data have that on disk, so one of them objects to the old value. The other scenes needed an election on a guess, and none is made now.
`added` and `added control` assert that the addition is refused while b is frozen. They then add c with b's knowledge, and go through the old scene: the cluster stops, says why, and has every write once the runbook is followed. Both lose the writes on `9608effa`.
