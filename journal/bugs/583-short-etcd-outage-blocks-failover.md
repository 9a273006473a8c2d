# B583: with a member down, a primary that dies in a short outage of etcd is not replaced

Found by a tester of the fixes to elections and recovery. It is open.

## How it showed

One of four members was long gone. etcd and the primary were killed, and etcd came back whole after 5 s. The two backups waited for one of the others, or for `accept-loss`. 0.3.0 fails over.

## Cause

It is the price of [B85's rule](../decisions/latest-value.md): after 5 s without etcd, a node no longer vouches for its value.

## Fix

None has been tried. A longer limit would cover a restart of etcd, and widen the time in which a rollback goes unnoticed. B85's fix stays, since that bug served old data silently, and this one loses nothing and says why.

## Test

`tests/bugs/failover/short_etcd_outage_blocks_failover.py`, which is expected to fail.
