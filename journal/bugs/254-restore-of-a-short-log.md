# B254: the restore of an etcd with a short log goes unnoticed

Found by reading [the rule](../decisions/coordinator-recovery.md) for its margin. An acknowledged write was lost silently.

## How it shows

etcd is restored, a fresh snapshot is taken at once, and later that one is restored. The value's stamp had Raft index 8, and so had the second restored log.
No node noticed, and all four exited on the old value.

A new etcd has the same gap. In [B85](085-unaware-nodes.md)'s story, another user took 100 leases after the restore, and two nodes then served old data.

## Cause

A restore shows because the new log is shorter than the old one. But it starts with 4 entries (8 with three members), and restarts, elections, logins and leases add more without raising the revision.
The margin is the old log's length. That is large on an etcd that has run for a while, and nothing on one that is new or was just restored. Those are the moments at which people take a snapshot.

## Fix

After a swap, a log of under 256 entries is padded with writes to a key that nothing reads. Each adds one entry and one revision, so it can neither hide a restore nor feign one, and the stamp stays as it is.
This happens once in a life of etcd.

| option | verdict |
| --- | --- |
| Tighten the comparison by the entry that wrote the value | It is sound, and gains one entry. One restart of etcd takes two. |
| Compare Raft terms too | Both logs were in term 2. |
| Pad before taking the stamp | A write that etcd refuses takes an entry and no revision. Nodes that lack the permission would hide a restore by checking for it. |
| Pad after the swap (chosen) | The value has been replaced by then. |

A restore still hides behind 256 or more such entries if the old log was no longer, and no node has looked meanwhile. It is then [a rollback that shows nothing](../../docs/design/recovery.md#an-old-or-lost-coordinator), which is B85's open case.

## Test

`tests/bugs/data_loss/etcd_is_restored.py young` and `again`.
