# The stored keys of sixteen databases

**Decision: database 0's stored keys stay as they are. Those of database n start with `0xfe`, eight bytes that are derived from the cluster's secret, and n. The format and its tests are in place, and `SELECT` still accepts only 0.**

**Problem.** A name of up to 256 bytes is stored as it is, whatever its bytes. Only two shapes are kept free: three bytes that start with `0xff`, and 33 that do. So any fixed prefix may already begin somebody's key.

| option | why not |
| --- | --- |
| A fixed prefix, and a migration of the keys that have it | It would have to read every key, on every node and in every archive, and the log and the digests would differ across it. |
| A long fixed prefix that nobody is likely to have used | Once it is published, a client of the old version can use it, and after the upgrade that key is in another database. |
| Store every key of other databases under a digest of the number and the name | It is as safe as today's aliases. But each key costs a BLAKE3 and 37 bytes, `SCAN` must read each header for the name, and the sweeper, which deletes without reading, cannot tell whose count to lower. |
| Pad those keys to over 256 bytes | 257 bytes for each key in memory. |
| **A prefix that depends on the secret** | Chosen. Ten bytes, which compress well. |

None of the others was built. An old key has the prefix with a chance of 2^-72, even if it is random bytes, and no client of the old version can have computed it. A new name in database 0 that has the prefix gets an alias, so it does no harm if the prefix becomes known.
A restored cluster inherits the secret, and so the prefix. `0xfe` keeps these keys apart from aliases and from the store's own keys.

## How the rest fits

Commands already work in whichever database their context names, and `SCAN`, `KEYS` and `RANDOMKEY` leave other databases' keys out. `SELECT` was left refusing, because `DBSIZE` and `FLUSHDB` would be wrong. Writing a prefix needs a new format level, since an older node would list such keys in database 0.

| what | how |
| --- | --- |
| `SELECT` | Put the database in the client's `Settings`, from which `Client::context` takes it. `RESET` sets 0, and `CLIENT LIST` shows it. |
| `SELECT` in a block or a script | `Block` has one context, and must follow the `SELECT`s in `lock_set`, `keys`, `run_early` and `run_the_rest`. **The queue must drop the kept hashes of every command after one**, and so must prefetching and dry runs: they were made for the connection's database. |
| `WATCH` | `Watched` is keyed by name. Key it by database and name. |
| `MOVE`, `COPY … DB` | `Key::new(name, &Context { database, ..*args.context() })`. The row must declare that second key, so `KeySpec` needs a form that gives a place and a database. |
| expiry | Nothing: the index holds stored keys. |
| `DBSIZE`, `INFO keyspace` | The log's totals stay those of all databases. Keep the counts of databases 1 to 15 as members of each shard's reserved key, beside the expiry index, where a transaction has the lock already. Database 0's are the totals less those, so it pays nothing. `add_to_totals` needs the key, and the sweeper reads the number from the prefix. A sum reads 4,096 objects, so cache it. |
| `SCAN` | It is right, but steps over other databases' keys, since all are in the order of hashes. `RANDOMKEY` in a nearly empty database may read every key. |
| `FLUSHDB` | With no keys in other databases it is `FLUSHALL`. Otherwise see below. |
| `SWAPDB` | See below. |
| `CHANGES`, notifications, the list of hot keys | `key_name` gives the name for one database. |

`FLUSHDB` and `SWAPDB` of any size need one more step. Read the prefix's last byte as a varint that numbers a *space*, with space 0 having no prefix, and keep a map from databases to spaces in a system table, which starts as the identity.
`SWAPDB` exchanges two entries. `FLUSHDB` gives its database a new space, and the sweeper deletes the old one's keys. Both lock every shard, as `FLUSHALL` does, so a transaction need only compare the map's version with the one that its hashes were made for, and start again if it differs. A snapshot needs the map as of its position, and `WATCH` must compare the space too.
The price is that database 0 has a prefix after its first `FLUSHDB` beside other data. Deleting key by key instead would need no map, but would be limited to one record of 64 MiB.
