# B350: leases hide a restore of etcd, and acknowledged writes vanish

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

A snapshot of etcd had the sync set a, b. Later, 100 writes were saved on a and c. All stopped, a lost its disk, and etcd was restored and granted 400 leases. a and b then served the old data.

## Cause

A restore shows as a Raft log that has grown by less than the revision. A lease takes an entry and no revision, so enough of them make up the difference.

## Fix

With etcd, the nodes no longer take the lack of a sign for proof. If the whole sync set has restarted and one of its disks is lost, the election waits for every member.
A member that has seen later metadata then objects, and `recover` brings the cluster back with every write. With no disk lost, a node of the old sync set has seen the later metadata itself.

This also covers [B85](085-unaware-nodes.md)'s case for etcd, but not for a `file://` coordinator, where a copy always shows.
What is left of a hidden restore takes a disk that is rolled back unnoticed, a backup that was cut off from everything since the snapshot and never restarted, or a member that was added since ([B460](460-frozen-node-hides-restored-etcd.md)).

## Rejected

- More padding. It only raises the number of leases.
- Stamping the Raft term. An etcd that has had no election has the same term after a restore.
- Waiting only after many entries with no revision. The leases might make up the difference almost exactly, and etcd's ordinary life adds such entries too.

## Test

`leases_hide_restored_etcd.py`, and a story in the simulator's `coordinator.rs`, which loses writes with `ElectWithoutWitnesses`.

## Cost

Availability. With etcd, a power cut that costs a disk, while another member is gone for good and was never removed, needs `accept-loss`.
