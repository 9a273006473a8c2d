# B637: a Redis Cluster gets a second shard during a follow, and the cut-over exits with 0

**Found by:** A tester of the operator's tools left it as a lead, which a fixer reproduced. By reading, 0.3.0 has it too.

## How it showed

A slot moved to a new node, whose keys were then neither copied nor named.

## Cause

Other shards were looked for only at the start.

## Fix

The only shard of a Redis Cluster is asked again at the cut-over. That costs it one request.

## Test

`tests/bugs/migration/shard_added_during_follow.py`, which was seen to fail without the fix.
