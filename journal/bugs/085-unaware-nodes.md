# B85: nodes that know no better serve from an old value

Found in the work on B3.

## How it showed
The coordinator was put back, one disk was lost, and the two nodes of the old sync set started first. They served old data until a node that knew better started. Then the cluster stopped, with both histories in place.

## Cause
None of those nodes had seen a later value. This is what remains of B3.

## Fix
None is possible. The coordinator and both disks are just as they would be had the value been current and one disk been lost, and from there the cluster must restart unattended.
Waiting for every member would tell the two apart, but would keep a cluster down after a power cut for a member that died long before.

## Test
`tests/bugs/data_loss/unaware_nodes_serve_old_value.py stale`, which is expected to fail.

## Cost
None, since it is open.

## Attack
A node knows better only by what it has noted, which lags by up to a second. If a backup joined the sync set after the snapshot and the power failed within that second, it comes back, follows the others,
and cuts acknowledged writes without a word (`tests/bugs/data_loss/remade_value_cuts_short_history.py restored`, expected to fail).
It looks just like a backup that comes back from an ordinary failover with a tail that never committed. To stop for it would stop those too, and to tell them apart takes a third durable record before each acknowledgement, as in B84.
The recipe for a lost value does keep those writes ([B139](139-short-history-cut.md)).

## Narrowed
An etcd that is restored from a snapshot is now noticed, and so is a `file://` coordinator that is put back from a file copy: [the decision](../decisions/coordinator-recovery.md).
`etcd_is_restored.py stale` and the `files` cases of both scripts pass, and failed on `c0f0f06`. Without `files` they stage a block-level rollback, for which the argument above still holds.

## Mended
An election now [shows that its value is the latest](../decisions/latest-value.md), or waits for the members that could know better. Both scripts pass without `files`, and showed the bug without that rule.
"None is possible" above was a choice of availability. The decision has its cost. What is left needs a later member or a second rollback, and is kept with [B460](460-frozen-node-hides-restored-etcd.md).
