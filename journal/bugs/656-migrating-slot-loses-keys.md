# B656: a cut-over exits with 0 while a Redis Cluster's first slot is half moved

**Found by:** A tester of the fixes to import.

## How it showed

50 of 100 keys had moved to a new node, and were neither copied nor named.

## Cause

B637's fix counts only the nodes that own a slot.

## Fix

A slot that `CLUSTER NODES` shows as moving counts as another shard. [B666](666-half-moved-slot-goes-unseen.md) deals with the imports that cannot see that. No tester has seen this fix.

## Test

`tests/bugs/migration/migrating_slot_loses_keys.py`, which its finder saw fail twice.
