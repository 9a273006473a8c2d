# Templates for keys, ids and counters

**Decision, in force: each part of a dictionary is a table of templates, unless symbols store that part in 8% less.**
On two real nodes, the engine takes about a third less CPU in checkpoints and in merges. In the engine alone, writing a checkpoint's runs takes 27 to 50% less CPU, merges take 17 to 41% less, and the store is 2% smaller.

**Problem.** In the ninth minute of the main job on `1dd85c91`, checkpoints and merges took 7.7 µs a write on each of four nodes. A profile of the whole machine put 3.1 of that in the codec:

| µs a write on one node | checkpoints | merges |
| --- | --- | --- |
| cutting entries into symbols | 0.89 | 0.48 |
| the same for long values that are not text | 0.40 | |
| packing the symbols' codes | 0.18 | 0.06 |
| looking up words | 0.72 | |
| decoding symbols | | 0.38 |

That is two to three times what the same code takes alone. By instruction, about half of the symbols' time and three quarters of the words' was spent waiting for loads from their tables.
A symbol table takes 330 KB, a dictionary has two, and a vocabulary takes up to 640 KB. On a busy node they do not stay in a core's cache.

A recording of the checkpoints showed what the bytes are: fixed strings (`user:`, `:likes`, field names), decimal numbers, and a few random bytes of hashes and scores. Symbols take a number three digits at a time, with three lookups each.

## Options

| | CPU | bytes | |
| --- | --- | --- | --- |
| symbols, as before | see below | | |
| plain entries in checkpoints, coded by their first merge | saves only the encoding of what dies young: about a third (estimate) | about 80 more written (estimate) | not built |
| FSST, with its 255 symbols | [no faster](records-and-words.md#the-codec) to encode | a quarter larger on prose | measured earlier |
| **templates:** a fragment of up to 16 bytes, literals, and digits at two a byte | see below | 9 to 14% less for entries, and within 4% for long values | **chosen** |

No library packs digits, and they are over a third of these bytes. Templates do nothing for short prose or hexadecimal ids, so symbols stay, and each training tries both on pieces that it held out.

## The engine alone

The 97 checkpoints of a real node (7.5 million writes, 400 MiB, a thirty-second of the users and albums) were recorded. One thread fed them to each build, and compacted after each.
Each pair ran side by side on a machine with a load of about 70, so compare only within a pair. All final scans were equal.

| pair | for one write | checkpoints: µs; bytes | merges: µs; bytes read | held; live |
| --- | --- | --- | --- | --- |
| 1 | before | 1.44; 98.9 | 1.64; 130 | 56.0; 43.4 |
| | templates, and words' slots loaded in a loop of their own | **1.05; 96.0** | **1.36**; 127 | **53.3; 42.3** |
| 2 | before | 1.69; 98.8 | 1.87; 132 | 55.8; 43.5 |
| | the same, and an older store changes a table only for 15% | **0.85; 96.1** | **1.10**; 126 | **54.6; 42.6** |
| 3 | that | 1.17; 96.1 | 1.48; 123 | 55.3; 42.5 |
| | and merges decode only the key of a record that they copy | 1.04; 96.1 | **1.21**; 128 | 54.8; 42.3 |

In pair 3 the checkpoints' code hardly changed, so their 11% is mostly noise, and the merges' own gain is nearer a tenth than 18%.

| step | its own gain, from those runs' profiles, scaled by SipHash's time |
| --- | --- |
| templates | Encoding entries and other values takes half the time. Decoding takes a fifth less. |
| a loop of its own for the words' slots | 23% of the words' time. The load had stood among 50 instructions, so only a few misses were in flight. |
| 15% for a later table | It spares one of the four changes of dictionary in this recording. Each makes merges encode every record again. |

## Real nodes

A primary and a backup of 512 MiB, on eight idle cores with their files in memory, took 2.5 million writes flat out and then 100,000 a second for 12 s. One build ran twice, once with a switch that kept it to symbols and to 6%.
So both runs have the words' loop and the decoding of keys alone. The second also had [the log's new settings](../measurements/storage-path-what-is-left.md#packing-the-log). The times are from profiles of the whole runs, one each.

| µs a write, both nodes together | symbols | templates |
| --- | --- | --- |
| the engine's part of checkpoints | 4.40 | **2.61** |
| merges, with training | 4.05 | **2.58** |
| client threads, which decode on a miss | 13.9 | 12.3 |

Replay, which gained only by the log, took 9% less in the second run. So up to a tenth of each gain may be the host's. The gain at full size has not been measured by itself.

## Other data

Made-up stores of UUIDs with hexadecimal values, of JSON orders, of short prose and of longer prose were as small as before, or up to 5% smaller. They took no less time, and up to half as much again in merges.
Those stores were of 12 to 20 MB, where a merge's time is probably mostly training, which now makes both kinds of table.

## Wrong guesses

- *Templates encode five times as fast, since a step covers four times as much.* Twice. Each step mispredicts a branch, where the symbols' parser had none.
- *They cost a tenth in size.* They save that, since most codes also say how many digits follow.
- *Most of a merge is decoding what it then copies.* Without that, its profile is flat: no instruction has 4%. Picking the least of a dozen cursors, SipHash, the filter and the copies remain.

## Limits

A fragment may hold the leading bytes of timestamps. When those move on, entries grow by 10 to 25% until a training finds enough gain. Training keeps shorter fragments to fall back on, but only those that the sample shows a need for.
