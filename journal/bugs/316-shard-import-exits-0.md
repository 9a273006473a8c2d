# B316: one shard of a Redis Cluster is imported with exit code 0

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

With the user that the manual describes, 502 of 1,000 keys were copied, and the others were not mentioned.

## Cause

Any error of `CLUSTER INFO`, here `NOPERM`, was taken for a server that is in no cluster.

## Fix

`INFO` says whether it is in a cluster, or else `HELLO`, which every user may send. Such a node has other shards unless `CLUSTER INFO` says that there is one.

**Cost.** A cluster of one shard gives exit code 1 unless its user may run `CLUSTER INFO`.

## Test

- `tests/bugs/migration/shard_import_exits_0.py`
- `sources::a_node_of_a_redis_cluster_is_known_as_one_whatever_its_user_may_ask`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
