# B644: two stale nodes overrule a member that reports a later epoch

Found by a tester of the fixes to elections. B583's fix caused it, and 0.3.0 has it too.

## How it showed

After a rollback of etcd, two backups that had been cut off served old data. They could hear the true primary, which could not reach etcd.

## Cause

The rule for a plain failover looked only at the nodes that took part.

## Fix

That rule is a guess, so it yields to any sign of a rollback from a member that answers. A later epoch or version is one.

## Test

`tests/bugs/data_loss/node_ahead_is_overruled.py`, which the tester saw fail. A story in `sim/tests/sim/rollbacks.rs` loses a write under `OverruleSigns`.
