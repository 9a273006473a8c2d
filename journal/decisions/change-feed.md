# A change feed that keeps no state

## The problem

An application that feeds a search index had to write an outbox by hand. Keyspace notifications lose whatever happens while a subscriber is away.
The log has every change in order, and positions mean the same on every node, so `CHANGES` only has to read it.

But a record has *stored* keys, and two things could not be told from those:

- **Which database.** A stored key names a space. `SWAPDB` and `FLUSHDB` move databases between spaces, and flushed keys are deleted later, in records of their own.
- **A long name.** A key of over 256 bytes is stored under its digest, and only its header has the name. A deletion, an expiry, or a write to one field of a large hash logs no header.

Broadcast tracking has the same two problems, and answers "everything may have changed". A feed cannot, since its consumer would then scan billions of keys.

## Options

These were weighed by reasoning, and only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| which database | ask the store's catalog | It has the last 1,024 versions, and after a restart none from before the checkpoint. A consumer that is behind would get another database's keys. |
| | search the log forward for the next change of the catalog | It reads the whole log for one reply, or needs an index that each start rebuilds. |
| | **the record says where the databases are, unless all are at home** | Chosen. A reader needs no state. A cluster that has swapped or flushed one of several databases pays about 9 bytes and one copy for each record. Others pay one test. |
| long names | log the name whenever a long key is read | A `DEL` of a missing key would become a record, and a block of 2,000 commands on one 64 KiB key would not fit in one. |
| | write the header with every change | It does not help deletions. |
| | **note names as headers are read, and log those whose key is written without one** | Chosen. It is one line where headers are read. The sweeper now reads the header of a long key before it deletes it. |
| a flush with later writes in its block | two entries for one position | A consumer that resumes between them loses the second. |
| | **nil means "scan again"** | Chosen. `SWAPDB` needs that meaning anyway. |
| `FLUSHDB` of the only database with keys, which is logged as a wipe | nil for every database | Safe, but consumers of other databases would be told of a flush that was not theirs. |
| | **the record names that database, unless an earlier write in it may have emptied another** | Chosen. The first draft had no such condition, and would have hidden the `DEL` in `MULTI; SELECT 1; DEL last; SELECT 0; FLUSHDB; EXEC`. |
| how much log to keep | whatever each connection has yet to read | It protects nobody who is disconnected or moves, and those are the ones that need it. |
| | 1 GiB always | Clusters that never use the feed would pay for it on every node. Some fifty test files deal with the log's files or its trimming, and scenes that rely on a trim would have stopped happening. |
| | **1 GiB from the first use on, gossiped and saved** | Chosen. `--keep-log` overrides it. |

A record may list a key twice only if it writes the key's members, since it writes each header once. So the reader keeps a table of those keys alone, and an `MSET` of millions needs none.
A record of 4 million keys is answered in 0.3 to 0.5 s.

## Consumers that wait

With 900 consumers blocked on the primary, each with a pattern that nothing matched, every commit woke them all. One client's `SET`s, on four shared cores:

| | median, ms | p99, ms |
| --- | --- | --- |
| no consumers | 0.2 to 0.3 | 2 to 4 |
| each woken by every commit | 7.2 | 34 |
| a timed pause after each fruitless read | 5.8 | 30 |
| **the same, with its end kept in the session** | 0.43 | 5.5 |

The first attempt failed because a connection is visited again as soon as its thread returns, and that visit began a new wait for the next commit.

Small counts are slow on the log's files, since each request reads about a mebibyte. Keeping that between requests would mend it, but would be memory for each consumer, so it was left.
