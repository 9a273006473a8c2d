# B619: a foreign key that was once in etcd ends its compaction for good

Found by a tester of the core.

## How it showed

An operator tried etcd with `etcdctl put foo bar`, and deleted the key. With one backup of two down, the primary's watermarks then filled etcd's quota, and the backup could not start.

## Cause

A node remembered that etcd was shared for as long as it ran.

## Fix

It remembers the key that it found, and looks again after every thousand watermarks. It compacts once six looks in a row have found no such key, since another user's keys may come and go.
While that key is there, a look reads only it, and so costs a large etcd nothing.

## Test

`tests/bugs/failover/deleted_key_ends_compaction.py`, which fails without the fix.

## Later

A node now compacts etcd only with `--etcd-dedicated`, which the script gives. That is [intended](../decisions/etcd-defaults.md), and the manual asks any other etcd for 150 MB of free quota for each node.
**An etcd that is smaller than that fills by default, and writes on two nodes then stop**: see [B558](558-watermarks-fill-etcd.md).
