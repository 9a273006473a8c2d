# Long keys

**Decision, in force: a key of over 256 bytes is stored under its BLAKE3 digest, and only its header holds its name. This is done in `commands`, above the log and the store.**

**Problem.** One acknowledged `SADD` of 274 kB, with a 64 KiB key and 20,000 small members, filled every node's disk at the next checkpoint, and again at every start.
The log names a key once for each record, but RocksDB's names repeat it for each member: 1.3 GB. With a key that compresses, RocksDB's index took the memory instead.

| option | why not |
| --- | --- |
| Count the key once for each member towards the 64 MiB of a record | It refuses this request, but not a thousand members at a time, which still cost 900 times their size. |
| Shorten long keys in the engine's names | It mends the disk. But the transaction, replay and the digest each hash and compare the key for every member too, and a read such as `SMISMEMBER` does as well. |
| Give only the members an alias | The alias must lie in the same shard as the header, so the store would have to know of it. A client could also name a key that equals an alias. |
| **Give the whole key an alias, once for each command** | Chosen. Nothing below `commands` meets a key of more than 256 bytes, whatever the engine. |

None of the others was built. The alias is not keyed by the cluster's secret, since BLAKE3 resists collisions without one, and the store hashes the alias like any other key.

**The price.** `SCAN` and `KEYS` read the header of a long key to learn its name. Each write of such a header logs 37 bytes more. The list of hot keys shows the alias.

## A collection that could not be deleted

A collection of up to 64 objects was deleted one object at a time, to spare RocksDB a range tombstone. Each deletion logs its field, and a sorted set's member is in two fields.
So 32 members of 1.1 MB made a record of 70 MB, which was refused, and the sweeper retried it for ever. The rule counted objects and not bytes. Now anything over 8 KiB is cleared in one write.
