# An import goes on only on proof

**Partly in force.** Its lists of keys [have been replaced](import-owners.md).

**Problem.** The review of 0.3.0 found 23 bugs in import and export. Most were guesses: any error was taken for a missing feature, an offset for a place in one history,
an address for a cluster, and a count of keys or a live hold for "nothing has changed". Each guess was right in the ordinary case, and ended in exit code 0 when it was wrong.

The list of others' writes, and the lists of the cluster's own keys, have since been replaced: see [import-owners.md](import-owners.md).

## What a run relies on, and what shows it

| it relies on | 0.3.0 took | it takes |
| --- | --- | --- |
| the same cluster | any address that says `role:master` | the cluster's id, asked on the very connection that will write |
| the source has nothing more | an offset, or a second of waiting if it could not ask | the history and offset that a new connection to the source's address gives |
| the source lacks a command | any error | `NOPERM`, or an error that says the command is unknown or disabled |
| no other writer | counts and a sum of names for a load, and nothing for following | the cluster's list of the keys that clients wrote |
| no expired key has gone | equal counts, or a hold that is in force | the hold is still in its table: the sweeper deletes a lapsed one before its first key |
| a key or library is the source's | the snapshot had no clash | lists that the first run saved in the cluster |

## Other writers

| option | outcome |
| --- | --- |
| Refuse after any other write, by the catalog's sole writer | The first design. One health check's `SET` would cost a whole new copy, and a cluster whose own keys are in use could never resume. The promise check `import_and_export` does just that. |
| Read the change feed from the last block on | It cannot tell the import's records from others', nor a new key from a copied one, and the log may be gone. |
| Check that the saved blocks' keys still exist | It misses changed values, and does nothing for following. |
| **List the keys that clients write, in a bounded table** | Chosen. An entry says whether the client created the key. What cannot be listed makes its database "unknown", and that refuses if the copy uses it. |

The list is kept only while a hold is in force, so the application's first write after a cut-over ends the watch, and all its cost.
Imports that run at once share a watch, so that a shard's import can be resumed. One with `--replace` starts a new watch, unless its source is a shard.

## Expired keys

We first kept the count of keys at a clean stop, and added "and nobody else wrote". That gave no proof after a kill and ten minutes, even for data with no deadlines.
Letting the sweeper say so is exact. The count is left only for [primaries of 0.3.0](../bugs/464-old-primary-sweeps-under-hold.md). Each followed block renews the hold and is refused if it is broken, so an importer that was paused applies nothing unchecked.

After a broken hold a run goes on. Up to the source's offset at that time, it names each key that a command would read and that is missing, and each renewal.
At first it named every such command, even if its keys were there. A tester showed that this failed copies that were exact.

## The cluster's own keys

Refusing `--follow` into a cluster with keys would have broken the manual's way to move a Redis Cluster. So the first run saves their names in the cluster, and every run holds their hashes.
A test of `--replace` showed that passing a command on is not replacing: `MOVE` did nothing, and `RPUSH` would have appended. So such a key is deleted when the source first names it, and that is noted in the same record.

## Costs

[The checks](../measurements/imports-against-real-servers.md) have what was measured.

- While an import's hold is in force, clients' writes also lock the tables of holds and of listed keys, so they run one at a time.
- The sweeper reads the table of holds once for each shard that it sweeps, and not only once a lap.
- Each followed block has one more small write. A server's import into a cluster with keys reads its snapshot once more, and stores its names until the load ends.
- Some runs that 0.3.0 resumed rightly are refused: for one, after a cut-over and a client's write to an unrelated key.
- The importer does not follow into a primary of 0.3.0. It knows such nodes only by their members' names and addresses.
- Listing a cluster's own keys holds its writers back for each page.
- Two more system tables, which 0.3.0 carries and ignores. The catalog's field keeps its size. A primary of 0.3.0 takes the new value for another import's, and clears it at the first write.

## Left open

- Once the list has been given up, a run that is under way goes on without it, so that a cluster in heavy use can take an import. It then does not notice clients that write the source's keys.
- A source that is a replica shows only whether it takes its link to be up. Its master may have later writes. That became [B605](../bugs/605-cut-over-from-silent-replica.md).
