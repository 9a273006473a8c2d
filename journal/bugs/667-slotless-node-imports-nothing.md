# B667: an import from a node without slots copies nothing, and exits with 0

**Found by:** A tester of the fixes to import left it as a lead, which a fixer reproduced.

## How it showed

A Redis Cluster had one shard of 100 keys, and a new master with no slots. The import from that one said nothing of them.

## Cause

`cluster_size:1` was taken to mean that the source is that one shard.

## Fix

The rule of [B666](666-half-moved-slot-goes-unseen.md): the source, or its master, must be the owner of the slots.

## Test

`tests/bugs/migration/only_shard_lacks_keys.py` with `slotless`, which was seen to fail without the fix.
