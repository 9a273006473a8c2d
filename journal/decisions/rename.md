# RENAME of a huge key

**Decision: `RENAME` still copies, and is refused if the copy does not fit in a record or in the request's memory.** No option below is cheap, and none was built.

**Problem.** Applications build a ranking under a spare name and swap it in. With a million members of 38 bytes, that is refused on a node of 512 MiB.
A member is stored under its key, and the key's hash chooses its lock, its replay worker and its place in the engine. The formats of level 8 leave that as it is.

| option | what it would take |
| --- | --- |
| Members under an id, which the header names | `RENAME` moves one header. But the members then lie in another shard than their header. Every command on such a key declares a second key, loses its prefetch, and may start again. `WATCH`, blocked commands and tracking must map member writes back to the name. The expiry sweep, which deletes without reading, needs the id in its index, and flushing a database must find the members. The old name must get a fresh id when it is used again, so each spilled key needs one. |
| A `Move` write in the log | Installs would no longer commute, since the move depends on every earlier write to its source. It would be replayed alone, as `FLUSHALL` is. The engine must then rewrite the members, or redirect reads until a compaction has. |
| Copy in many records to a hidden key, then switch | The switch is itself a rename. It works only if the copy goes to a new generation of fields under the target, which needs a way to clear one generation. The source must be reserved for seconds, and a failover must clean up. It is still linear. |

The first is the only constant one that keeps replay parallel. It changes the path of every large collection, which is the main job's, so it needs to be measured as a change to that.

Until then, keep the current key's name in a small key, and swap that.
