# B722: behind etcd's namespace proxy, a node compacts every other user's history

## How it showed

After 3,000 writes with one backup, another application could no longer read its key at an earlier revision.

## Cause

A node took an etcd for its own if it saw no other key. The proxy confines reads to a prefix, but passes a compaction on for the whole etcd.

## Fix

A node compacts only with `--etcd-dedicated`. The scripts of B558 and B619 now give that option, and are otherwise as they were. [The decision](../decisions/etcd-defaults.md) has the options that lost.

## Test

`proxy_hides_shared_etcd.py`, which fails on 9608effa, and `only_an_etcd_that_is_said_to_be_dedicated_is_compacted`.
