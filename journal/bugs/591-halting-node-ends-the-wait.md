# B591: a node that halts over a rolled-back etcd ends the others' wait

Found by a tester of the fixes to elections and recovery.

## How it showed

After a rollback of etcd and one lost disk, two nodes rightly waited for a frozen third. It woke, saw the old value, and halted. 160 ms later the others served old data. It showed in five runs of six.

## Cause

A halting node announces itself as leaderless. `unheard` takes any report for a member that does not object, and a running node leaves no objection in the value. Also, `has_gone_back` misses a value of the same version and a lower epoch.

## Fix

- A node that reports a later epoch or version than the value's is unheard. So it ends no wait, even if it cannot reach etcd, or runs 0.3.0.
- A running node adopts only a value that swaps can have made of its own (`leads_on_to`). That compares the epoch's id, the floor and the node's own start, since versions rise again after a rollback.
- If it reads any other, it sends no last report and restarts in place. The start then records its objection, so that rule is written once.

## Test

`tests/bugs/data_loss/halting_node_ends_the_wait.py`, which failed before. It also passed with the frozen node on 0.3.0.
In `sim/tests/sim/rollbacks.rs`, `HearNodeAhead` loses a write, and `AdoptFork` runs on in another history.
