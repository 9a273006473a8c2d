# Import and export

**Problem.** The only way in was a Python script that waited for a commit for each key, and needed the application's writes stopped. There was no way out.
"A way in, and out" is the third most repeated request in the trackers of other Redis-compatible stores.

## The codec

| crate | why not |
| --- | --- |
| `rdb` 0.4.0 | Stops at version 13, knows only Redis's magic, skips streams, and loads each collection whole. |
| `librdb` 0.2.0 | Wraps Redis's C parser, which `RESTORE` would expose to any client's bytes. It needs Rust 1.94, and writes nothing. |
| `anydb_valkey_repl` 0.1.1 | Part of a replication server for another store, by its documentation only for versions 10, 11, 80 and 81. Not tried. |

So `crates/rdb` is our own. LZF comes from `lzf-rust`, since the better-known `lzf` is deprecated, and CRC-64 from `crc-fast`.
We write only the plain encodings, uncompressed. Redis converts them as it loads, and they need no more than one member in memory.

## Applying each write once

| option | outcome |
| --- | --- |
| Make every write idempotent, with `RESTORE … REPLACE` | Serves only keys that fit in a record, and not `INCR` or `RPUSH` from a source that is followed. |
| Keep the offset in a key, with `WATCH` | One block for each round trip, and the key shows in `DBSIZE`, `KEYS` and exports. |
| One command that decodes a slice of the RDB file in the node | Fewer bytes, but following needs the general form anyway, so there would be two. |
| **A compare-and-set on a hidden mark, at the start of each block** | Chosen. If one block is refused, all that were pipelined behind it fail too, so order holds. It also shuts out a second importer. |

Only the last was built. A command can fail inside a block that commits, and a failover can then lose the reply. So the node counts such blocks in the mark's record, and the exit code stays true.

## Keys that expire while following

The source renews a session a second before its deadline, and the importer is five seconds behind, or still loading the snapshot. With ordinary commands the cluster has by then deleted the key, and the renewal finds nothing.
Every session with a sliding deadline would be at risk.

| option | outcome |
| --- | --- |
| Add a large constant to each deadline, and take it off at the cut-over | The cut-over has to rewrite every such key, `TTL` is wrong until then, and an importer that dies leaves keys for ever. |
| Fetch a key again when a renewal finds nothing | `HSET` and then `EXPIRE` succeeds on a new, nearly empty hash, so the loss is not seen. |
| **Do as a Redis replica does** | Chosen. The importer's blocks take no deadline to have passed, and a lease stops the sweeper. Deadlines are exact, clients see keys expire on time, and the cut-over is one small write. |

## A cluster that is not empty

Redis's own tools refuse a key that exists unless told to replace it, and leave other keys alone. We do the same, but find clashes in a pass of their own, so that a refusal has written nothing.

A Redis replica whose master cannot resume empties itself. We do not: an importer that was forgotten after the cut-over would wipe the live cluster when the old Redis restarts empty.
The one case in which it flushes unasked is an unfinished load into an empty cluster, whose number of keys is still exactly what the marks say was written.

## Export

| option | outcome |
| --- | --- |
| `SCAN` and `DUMP` | Not one prefix. |
| A long read of the store in memory | The next checkpoint ends it, or it would have to keep every version. |
| `abreast backup`, and convert the copy | Needs the disk space twice, and does nothing for `redis-cli --rdb`. |
| **Pin a checkpoint in the engine, and stream it as the answer to `SYNC`** | Chosen. `abreast export` is then only a client that checks the file and renames it. |
