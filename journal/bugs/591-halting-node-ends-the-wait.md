# B591: a node that halts over a rolled-back etcd ends the others' wait

Found by a tester of the fixes to elections and recovery. It is open.

## How it showed

After a rollback of etcd and one lost disk, two nodes rightly waited for a frozen third. It woke, saw the old value, and halted. 160 ms later the others served old data. It showed in five runs of six.

## Cause

A halting node announces itself as leaderless. `unheard` takes any report for a member that does not object, and a running node leaves no objection in the value. Also, `has_gone_back` misses a value of the same version and a lower epoch.

## Fix

None has been tried: it was found too late to test one. A report that is beyond all that the value knows could count as an objection.

## Test

`tests/bugs/data_loss/halting_node_ends_the_wait.py`, which is expected to fail.
