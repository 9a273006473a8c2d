# B359: after a restore of etcd, one backup that is cut off dismisses the primary

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

One of four nodes reached only etcd. After a restore it recovered the metadata, and nobody led until it was back.

## Cause

A node left a restored value to the primary only if it heard one. A starting node never did.

## Fix

Both wait 4 s after they first see the restore. A running node also waits for as long as it hears a peer that is fresh.

## Test

`restored_etcd_with_cut_backup.py`, and a story in the simulator's `coordinator.rs`, which fails with `RecoverAtOnce`.

## Cost

With no primary, the recovery after a restore begins 4 s later.
