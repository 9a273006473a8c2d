# The keyed hash

**Decision, in force:** hash keys, members and digests with SipHash-1-3, under a secret that `abreast init` draws, and show scans only the top half of a key's hash.
It costs the main job about 3% of its ceiling.

## The problem

0.1 hashed with unseeded XXH3. That multiplies pairs of words, each first XORed with a public constant, so a key that contains the constant wipes out the next eight bytes, whatever they are.
One `MSET` of 60,000 such keys took 71 s and held up other writers for 22 s. It now takes 0.35 s, against 0.32 s for ordinary keys (one run).

## Which function

Cursors show hashes, so the function must stay unpredictable to somebody who sees its outputs: a pseudorandom function (PRF), and not only a seeded hash.
Nanoseconds for a hash whose input depends on the last result, the loop included; the best of 15 rounds on a shared AMD EPYC:

| | a PRF? | a member, up to 7 bytes | a key, about 20 | 64 bytes | 1 KiB |
| --- | --- | --- | --- | --- | --- |
| XXH3 | no | 9.7 | 9.6 | 10.8 | 62 |
| PolymurHash | no: it is safe only while its outputs are hidden | 11.2 | 11.9 | 20.8 | 112 |
| **SipHash-1-3** | yes | 12.4 | 15.0 | 26.2 | 224 |
| PolymurHash, then SipHash-1-3 | yes | 19.6 | 20.0 | 26.4 | 116 |
| SipHash-2-4 | yes | 15.5 | 20.1 | 39.4 | 392 |
| HighwayHash | yes | 52.9 | 48.8 | 49.6 | 168 |
| AES-CMAC (`cmac`) | yes | 38.2 | 55.8 | 96.3 | 1,435 |
| keyed BLAKE3 | yes | 120 | 121 | 115 | 1,677 |
| for digests: XXH3, 128 bits | no | 10.2 | 12.3 | 13.1 | 76 |
| for digests: **SipHash-1-3, 128 bits** | yes | 17.6 | 18.8 | 29.6 | 223 |

SipHash-1-3 has fewer rounds than its authors' default. It is what Rust's and Python's own tables use for this purpose. A test pins it to a value from Python's.

**How often.** Counted over 100,000 writes of the photo workload, each of 3.7 objects: the primary hashes keys 21 times and members 3.4 times for each write, and a backup hashes keys 5.7 times.
A read adds 8.1 and 0.55. Prefetching, locking, reading and writing each hash the key again.
A collection now remembers its tag, so the evictor does not rehash it. Remembering a view's last key was not tried: the comparison and the copy would take back much of the 15 ns.
The real cure is for commands to hand the view a key that is hashed already, which changes every handler.

## The cost on the main job

Commit `4351a50`, against the same with keyed keys, members and digests, in turns on an idle 32-core AMD EPYC virtual machine. These are all the runs. None had a wrong answer.
The digests were then ported to the engine's new interface, where each object hashes about 15 bytes more; that was not timed again.

```sh
scripts/bench-local.sh --seconds 30 --seed 1 --rate 400000
scripts/bench-local.sh --seconds 15 --seed 1 --ceiling
abreast bench replay --workload viral --replay sharded --replay-threads 4 --seed 1 --json
```

| | XXH3 | SipHash-1-3 | medians |
| --- | --- | --- | --- |
| ceiling, writes/s | 668,219; 639,045; 641,915 | 624,402; 624,576; 611,582 | −2.7% |
| at 400,000: the primary's user CPU, s | 153.2; 151.2; 146.9 | 164.3; 155.6; 155.8 | +3.0%, or 0.37 µs a write |
| its system CPU, s | 41.8; 23.0; 23.0 | 23.3; 22.8; 22.8 | |
| the first backup's user CPU, s | 84.3; 84.6; 82.3 | 90.8; 87.3; 88.1 | +4.5% |
| acks' p99, ms (every run was fresh) | 13.1; 8.8; 8.5 | 8.8; 8.4; 8.4 | |
| replay alone, records/s | 1,967,994; 1,782,426; 1,873,739 | 1,738,394; 1,761,918; 1,676,639 | −7.2% |

The benchmark uses a fixed, public secret, and all three replays gave one digest.

## Where the secret lives

Members' hashes are in the log, and a node needs the secret before it has any data, so it comes from the coordinator. [formats.md](../../crates/view/src/hash.rs) lists its copies and the checks.

| option | why not |
| --- | --- |
| derive it from the peer secret | that is optional, may be changed, and is not in an archive |
| derive it from the cluster's id | the id is no secret, and a restore draws a new one |
| one for each node | cursors, checkpoints and digests mean the same on every node |
| in `Config` | that is sent between nodes, and replication has no use for it |

## What revealed hashes allow

My first thought was that a PRF settles the matter. It does not: a client that can scan can write keys, read their hashes off the cursors, and keep those that fall close together.
Hiding the cursor's low bits is not enough either, since a client may send any cursor, and find them by bisection. So cursors are cut to 32 bits in both directions, and only the other 32 choose buckets.
Members have a key of their own, or `SSCAN` would show those very bits of the key with the same name. [security.md](../../docs/operate/security.md#hash-flooding) says what is left.

## The rest of the class

| what clients' bytes reach | found |
| --- | --- |
| shards' indexes, the filter of keys on disk, the sketch of demand, a transaction's keys, prefetching, replay's claims and last writers | all go by the key's hash, and choose buckets by its hidden half |
| replay's sort by the top half of the hash | two keys that share it are only installed with less coalescing; a third costs 2^32 tries |
| digests | **mended.** Unkeyed XXH3 let a client choose values whose differences would not show (by the same trick; I did not build such a pair). It takes a fault as well to make nodes differ |
| set algebra, sampling, `WATCH`, hot keys | the standard library's tables, with its random SipHash keys |
| members in memory and in a write set, channels | B-trees |
| sorts | the standard library's, which are O(n log n) at worst |
| packed collections | searched in full, but bounded in size |
| the table of commands | fixed at build time |
| RocksDB's Bloom filters | unkeyed, but a false positive costs only one block's read |
| checksums of batches and frames | XXH3, against accidents. A client cannot forge the header of a group in the log, which is salted |
