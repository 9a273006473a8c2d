# B311: `import --flush` empties another cluster

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

A member was down, and its address had gone to another cluster's primary. The import flushed that cluster, loaded it, and exited with 0.

## Cause

The import took the first of the members' addresses that said `role:master`.

## Fix

`ABREAST STATUS` has the cluster's id. The import keeps that of the node which it was given, and checks it on every new connection before it uses that, or the addresses that come with it.

**Cost.** Nodes of 0.3.0 tell no id, so they are known by their members' names and addresses, which two clusters can share.

## Test

- `tests/bugs/migration/import_flushes_other_cluster.py`
- `cut_over::another_cluster_that_gets_a_nodes_address_is_left_alone`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
