# A record for each key, and text by words

**Decision, in force: each key's entries are compressed by themselves, and text is coded by a trained vocabulary over the symbols.**
The store holds 15% less after 200 s at full size, and 24% less in a scaled-down ten minutes. A node writes 4 to 9% less.
**Real nodes save no CPU:** checkpoints take as much more as compaction takes less, and the cheaper lookups do not show. The aims of 190 bytes written and 67 held are [not reached](../measurements/storage-path-what-is-left.md).

**Problem.** A node held 90 to 95 bytes for each write of the main job, so ten minutes at 400,000 did not fit the disk. Half of the live bytes were text.
A lookup decoded a whole block to find one key, and a merge decoded and encoded every entry.

## The codec

Values of 64 bytes to 2 KiB, each compressed alone, by codecs that were trained on other values. The prose is Debian's `fortunes`, `fortunes-de`, `fortunes-ru` and `fortunes-zh`, with white space collapsed, of which 0.9 to 2.6 MB were for training.
"Places" is `iso-codes`, and "sessions" is made up. Zstandard's six bytes of header are not counted. Times are the best of five passes on a busy machine.

| stored size, % | English | German | Russian | Chinese | JSON, places | JSON, sessions | random | ns a byte of English: encode; decode |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| symbols (before) | 46.1 | 43.9 | 35.1 | 56.9 | 33.7 | 30.0 | 100 | **3.8**; 1.0 |
| Zstandard 1, dictionary of 110 KiB | 54.3 | 53.2 | 43.5 | 61.8 | 39.5 | 29.8 | 100 | 9.1; 2.9 |
| Zstandard 3, dictionary of 512 KiB | 46.2 | 43.9 | 34.4 | **51.1** | 39.9 | **29.7** | 100 | 8.3; 2.8 |
| FSST (`fsst-rs` 0.7) | 56.9 | 54.0 | 43.1 | 73.4 | 34.7 | 43.6 | 100 | 4.7; **0.5** |
| **words over symbols** | **39.5** | **36.1** | **26.9** | 56.6 | **28.2** | 30.7 | 100 | 6.8; 3.0 |

A library would have been preferred. Zstandard at its best only equals the symbols on most prose, and is slower than words. It wins on Chinese, which has no spaces.
Cutting a long word into 16 bytes and an ending, instead of leaving it out, lets Russian words of eight letters or more be coded.

## The engine alone

The log of 7.5 million writes of the main workload, with a thirty-second of the users and albums, was cut into 85 checkpoints. That stands for ten minutes at 400,000.
One thread fed them to each engine, and compacted after each. The two ran side by side, three times, and their final scans were equal. CPU is user time, and equal runs differed by up to 40%.

| for one write | `b7ed51c` | now |
| --- | --- | --- |
| checkpoints write, bytes | 116 | **100** |
| compaction writes | 114 to 118 | **102 to 108** |
| held; of that, live | 70 to 71; 55 | **54 to 55; 43** |
| indexes and filters in memory | 5.8 | **4.7** |
| checkpoints' µs, in the last two pairs | **1.19, 1.02** | 1.25, 1.22 |
| compaction's µs | 1.83, 1.63 | **1.28, 1.22** |
| µs to look up a header | 3.17, 2.72 | **1.42, 1.73** |
| µs to look up a member | 4.22, 3.69 | **2.82, 2.81** |
| ns to scan an object | 215, 208 | 212, 203 |

Records and words were not measured apart. By arithmetic, words give nearly all of the bytes, and a record's own byte or two is paid for by blocks that are twice as large.

| step | its own gain |
| --- | --- |
| Looking up a text's words in stages | The encoder had spent 60% of its time on cache misses. Checkpoints went from 1.24 times the old CPU to 1.06, and were 1.2 again in a later pair. |
| A dictionary's two parts are replaced apart, and only for 6% (it was 3%) | Compaction fell from 1.85 µs to 1.28, since text is no longer coded again. That run also began with a trained dictionary, as a full-size store nearly does, so part of the gain is the method's. |
| A merge passes a key that has only a header in one step | None beyond the noise. Its functions' share of a merge fell from 24% to 21%. |
| Blocks of 600, 896 or 1,400 bytes | Live bytes are 43.4, 43.0 and 42.2, and the index 5.6, 4.7 and 4.3. A header's lookup does not change, so blocks can grow for direct reads. A member's takes 4.8, 5.3 and 6.2 µs with the kernel's share, since a record is searched from its start. |

## Real nodes

A primary and a backup of 1,600 MiB on one disk, with a sixteenth of the users and albums, at 130,000 writes a second for 50 s. One run each, in turn, with no wrong answer.

| for one write: primary; backup | `b7ed51c` | now |
| --- | --- | --- |
| the backup's store; of that, live | 68; 52 | **51; 38** |
| bytes written, with the log | 317; 310 | **289; 294** |
| µs in checkpoints' threads, with copying out, digests and the scrub | **3.6; 3.5** | 3.9; 3.9 |
| µs in compaction | 1.24; 1.10 | 0.90; 1.39 |

Four nodes with default options were then offered 400,000 writes a second for 200 s, on an idle 32-core machine. One run each, without profile-guided optimization. Neither was fresh, no answer was wrong, and `verify` passed.

```sh
WINDOW=100-195 scripts/bench-cpu.py --rate 400000 --seconds 200 --seed 4377
```

| for one write | `476d2ea5` | `48c69ae8` |
| --- | --- | --- |
| writes a second | 309,000 | 318,000 |
| a backup's runs, at three moments; of that, live | 69 to 70; 52 | **58 to 61; 44** |
| its bytes written, with the log | 279 | **268** |
| µs in checkpoints' threads, on the four nodes | **3.3 to 3.4** | 3.8 to 4.1 |
| µs in compaction | 2.2 to 2.6 | **1.8 to 2.0** |
| µs in the primary's client threads | 21.1 | 21.3 |

So short a run still holds much that the first, poorer dictionaries coded, which may be why it gains less.

In a profile of the two small nodes, encoding was 52% of the checkpoints' threads: entries 20, words 18, other long values 9, and packing the codes 4. That is about twice what the same code takes alone.
One cause may be cold tables: a paced thread sleeps after each of 4,096 shards, which on so small a node is 0.3 ms of work. That was not tested.

## Wrong guesses

- *Words encode faster than symbols, since there are fewer.* They take nearly twice as long on prose. The vocabulary does not stay in the processor's cache.
- *Copying records halves a merge.* It saves a quarter. Every key is still decoded and hashed, and members are still encoded again.
- *Dictionaries settle.* A fresh table for entries was 2 to 9% better at every training, probably because symbols hold the leading bytes of timestamps. At 3%, most merges crossed a change of dictionary.

## The dictionaries in use

A block has one record for each of its keys, and a lookup decodes only the keys of the two or three that its search visits. A value of 64 bytes or more is compressed apart from its record.

| data | is compressed with |
| --- | --- |
| keys, fields and short values | A table of [256 templates](../../crates/engine/src/lsm/templates.rs), which are fixed strings with packed decimal digits between them. A slower table of [5,440 symbols](../../crates/engine/src/lsm/symbols.rs) is used instead if its output is 8% smaller. |
| text of 64 bytes to 2 KiB | [A vocabulary](../../crates/engine/src/lsm/words.rs) of up to 32,766 words of up to 16 bytes, and a second table, of either kind, for the other words. |
| other values of that size | That second table. |
| anything over 2 KiB | Zstandard. |

| values of 64 bytes to 2 KiB | English | German | Russian | Chinese | JSON | random bytes |
| --- | --- | --- | --- | --- | --- | --- |
| stored size, % | 40 | 36 | 27 | 57 | 28 to 31 | 100 |

A new dictionary is adopted only if it saves 6%, or 15% once the store has over 64 MiB. A merge recompresses data with the newest one, unless a trial shows that it would grow by over a sixteenth of the merge, or at all on a nearly full disk.
Such data [keeps its old dictionary](../../crates/engine/src/lsm/outputs.rs), in a run of its own.

A string enters a dictionary only if the sample has it four times. It stays in the manifest while that dictionary is in use, [even if every value that had it is deleted](../../docs/operate/security.md#files-and-deleted-data). `FLUSHALL` drops all dictionaries.
