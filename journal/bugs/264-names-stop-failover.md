# B264: a dead name server, a silent etcd address or a renewed certificate left no primary

## How it showed

Open connections kept the cluster serving, but a failover needs new ones. `tests/bugs/failover/names_stop_failover.py` stages all three faults together.

## Fix

See [name lookups](../decisions/name-lookups.md) and [reloading](../decisions/reloading.md).
