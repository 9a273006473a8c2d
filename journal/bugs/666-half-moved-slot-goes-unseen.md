# B666: an import exits with 0 if it cannot see that a slot is half moved

**Found by:** A reader of the fix of B656 left one way as a lead. A fixer reproduced it, and found two more.

## How it showed

50 of 100 keys had moved to a new node, and were neither copied nor named. The source's user lacked `cluster|nodes`, or the source was a replica, or the keys moved while a plain import waited for its snapshot.

## Cause

No sign of a moving slot was taken for proof that there was none. Only the master's own `CLUSTER NODES` has that sign, and a plain import looked only before its snapshot.

## Fix

The source has all the keys only if its master owns every slot that has an owner, and either says that it is moving none or is the only master. Without `CLUSTER NODES` it must be the only node. A plain import looks again once it has its snapshot.

**Cost.** One shard with replicas gives exit code 1 unless its user has `cluster|nodes`. So does a replica beside an empty master, if its own master cannot be asked.

## Test

`tests/bugs/migration/only_shard_lacks_keys.py` with `no-nodes`, `replica` and `snapshot`, each seen to fail without the fix. With `control`, nothing moves and the imports must succeed.
