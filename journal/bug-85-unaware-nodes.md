# B85: nodes that know no better serve from an old value

## How it showed
The coordinator was put back, one disk was lost, and the two nodes of the old sync set started first. They served old data until a node that knew better started. Then the cluster stopped, with both histories in place.

## Cause
None of those nodes had seen a later value. This is what remains of B3.

## Fix
None is possible. The coordinator and both disks are just as they would be had the value been current and one disk been lost, and from there the cluster must restart unattended.
Waiting for every member would tell the two apart, but would keep a cluster down after a power cut for a member that died long before.

## Test
`tests/bugs/unaware_nodes_serve_old_value.py stale`, which is expected to fail.

## Cost
None, since it is open.
