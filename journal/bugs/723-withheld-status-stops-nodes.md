# B723: if etcd withholds its status, the runbook's restore ends every node

## How it showed

From 3.5.28, etcd gives `Status` only to root. After a restore by the runbook, all three nodes of a healthy cluster exited.

## Cause

With no status there is no stamp, so the restore did not show. The nodes then met a value older than their own, and halted.

## Fix

Where there is no stamp, such a value counts as restored, and the primary writes its own back. [The decision](../decisions/etcd-defaults.md) has the options that lost.

## Test

`withheld_etcd_status_stops_nodes.py`, in which HAProxy denies that call. It fails on 9608effa. No real etcd of those releases was run with the fix.
