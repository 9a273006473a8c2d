# The storage path's time, memory and disk reads, by cause

*What came of it:* [texts coded once](../decisions/texts-coded-once.md), [merges in stages](../decisions/merge-in-stages.md), [quick digests](../decisions/quick-digests.md), [checkpoints by room](../decisions/checkpoints-by-room.md).

**Recommendation: code each text once, on the primary, and keep it so in the log, the table and the runs. Then tighten the merge and the checkpoint's writer. For a store beyond memory, cache single objects in their stored form, and not pages.**

- Prototypes took a backup's storage work from 9.2 to 6.3 µs a write (m). Over four nodes that is about 12 of the main job's 94 µs on this machine (e). **It does not reach 400,000 a second by itself,** and it is far from the roofline of 2.5 a node.
- We found no design that halves replay and still serves reads. Checkpoints and merges, which are over half of the time, are the same work done four times.
- With a third of its files cached, a write with its reads makes 4.5 reads of the disks. The same memory, used for single objects, makes 0.63. Both are from a model, which is within about a tenth of an earlier run on a real disk.

Figures are of `9608effa` without profile-guided optimization, for one write on one node. **(m)** is measured and **(e)** estimated. The machine has 32 virtual Intel cores. A write costs about a fifth more here than in [the release's runs](../measurements/release-0.3.0.md), which had that optimization.
The prototypes had eight cores while the others were overloaded, so compare only within a table.

## Where the time goes

One profile of 15 s, in the ninth minute of the main job at full size. It was offered 300,000 writes a second, and carried 260,000. Causes are sorted by the names of functions (m).

| µs a write | backup | primary | is there a design without it? |
| --- | --- | --- | --- |
| **replay** | **3.4** | | |
| unpacking | 0.55 | | less of it, if text is coded already |
| parsing, hashing, coalescing | 0.4 | | no |
| prefetches and their page walks | 0.8 | | only by not serving reads |
| installing members; headers | 0.7; 0.3 | | the same |
| locks, copies and the rest | 0.7 | | we saved 0.13 |
| **checkpoints** | **3.6** | **3.6** | |
| coding keys, short values and members | 0.75 | 0.7 | if runs are shipped |
| coding text | 0.45 | 0.45 | **yes: code it once** |
| blocks, filters and copies | 0.85 | 0.8 | a third of it is needless copying |
| copying out and sorting | 0.7 | 0.8 | no. The sort is only 0.05. |
| digests | 0.4 | 0.35 | over half is the choice of hash |
| the scrub's scan; the kernel | 0.3; 0.15 | 0.25; 0.15 | no |
| **merges** | **2.2** | **2.2** | |
| decoding, hashing and choosing keys | 0.9 | 0.85 | if runs are shipped |
| merging and coding members | 0.4 | 0.45 | the same |
| copies, filters, checksums; the kernel | 0.75; 0.15 | 0.75; 0.15 | the same |
| **eviction** | **1.1** | **1.3** | yes, but the misses then cost more |
| **the log:** packing; the rest | **0.35** | **2.1; 0.8** | less of it, if text is coded already |
| **all** | **10.7** | **10.0** | |

The four nodes spend 42 µs here. Client threads took 23 on the primary and 7 on each backup, and the generator 8.

**The cost goes with objects, not bytes.** A checkpoint has 2.2 headers and 1.0 members for each write, and merges write 3.0 objects more. The kernel's share of writing them is 0.3 µs. No function has over 8% of a node's storage time.

## Where the memory goes

A table with room for everything, after 24 million writes at a tenth of the size. One run each (m).

| bytes a write | now | text coded once |
| --- | --- | --- |
| texts and pictures | 62 | **17** |
| replaced versions that have not yet been collected | 36 | 18 |
| headers' 32-byte fronts, and padding | 22 | 22 |
| keys; other headers' values | 16; 12 | 16; 12 |
| the headers' index | 12 | 12 |
| deletions; the empty ends of chunks | 4; 5 | 4; 2 |
| members: fields and values | 15 | 15 |
| members: positions, empty room, nodes and slots | 19 | 19 |
| **all** | **202** | **136** |
| the same data, live on disk | 43 | 42 |

So plain text is the largest cause. After it no part is much over a sixth, and the table cannot be trimmed to the disk's size.

## What was tried

`lab` replays a recorded log into a real store, with a backup's share of the reads, its checkpoints and its scrub. The log stands for ten minutes at 400,000 at a tenth of the size: 24 million writes, 4 million users and 400,000 albums.
The store has a tenth of the default memory, which it outgrows, and its files are in `tmpfs`. Late in the run it costs about what a real backup does: 10.2 µs against 10.4, with 0.48 lookups against 0.38.

Each option ran **beside the old code on the same cores, three times.** The host drifts by more than most of these gains, so runs in turn would have hidden them. **Every final digest equalled the model's.**

| µs a write, over the whole run (m) | where | old | its gain in each run | format |
| --- | --- | --- | --- | --- |
| **A. Text coded once,** with D and F, which it needs | all | 8.9 | **1.49, 1.30, 1.35** | log, peers, store |
| **B. Checkpoints twice as far apart** | all | 8.9 | **0.80, 0.71, 0.60** | none |
| **C. A merge in stages** | merges | 1.9 | **0.57, 0.63, 0.66** | none |
| D. A checkpoint writes straight to the file's buffer | checkpoints | 3.5 | 0.27, 0.32, 0.29 | none |
| E. NH and AES for the digest of changes | checkpoints | 3.5 | 0.23, 0.25, 0.22 | digests of changes |
| F. A text's spaces are found first, 64 bytes at a time | checkpoints | 3.5 | 0.15, 0.13, 0.13 | none |
| G. A key's family is worked out in 32 bytes at once | eviction | 1.1 | 0.16, 0.16, 0.15 | none |
| H. Eight batches are replayed together, in the order of the shards | replay | 2.5 | 0.12, 0.15, 0.11 | none |
| I. Templates are sought only where a step could begin | checkpoints | 3.5 | 0.03, 0.01, 0.01 | none |
| **A to G** | all | 9.2 | **2.66, 3.02, 2.91** | |
| the same, in the last two fifths | all | 10.2 | 2.82, 3.16, 3.08 | |

C to F and I ran without reads or the scrub. G and H shared their runs, since they change different threads.

| A to G, medians (m) | replay | checkpoints | merges | eviction | reads' µs | lookups | checkpoints' bytes | merges' bytes | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 2.70 | 3.24 | 1.86 | 1.07 | 4.10 | 0.26 | 97 | 96 | 58 |
| new | 2.55 | 1.77 | 0.74 | 0.96 | 4.28 | 0.18 | 90 | 69 | 58 |

### A. Text coded once

A transaction codes a header that is text with the engine's vocabulary, and a view decodes it for a reader. Everything between only moves those bytes. Its own gain is about 0.95 µs, which is the first row less D and F.

- A record falls from 322 bytes to 255, and from **149 to 111** once packed. Packing goes from 1.8 to 1.4 µs, and unpacking from 0.6 to 0.5 (m, three passes).
- A backup's late lookups fall from **0.48 to 0.30** (m). The primary's blocks fall only from 1.34 to 1.23 (m, once).
- Decoding for each read takes back about what the fewer lookups save, so reads are no cheaper. It would pay less where texts are read more often than here.
- Checkpoints are spaced by bytes of log, so each now has a quarter more writes. Part of the gain is that.
- **The generator flatters it.** Its text shrinks to 28%, and [English to 40%](../decisions/records-and-words.md). The prototype's vocabulary was trained beforehand, and never changes.

A real one needs the vocabularies in a system table, each kept for as long as a value uses it. The change feed, exports and audits must decode. The digest of the state should stay that of the plain bytes, as it does in the prototype.

### B. Fewer checkpoints

A hot key is then saved once where it was saved twice, and merges start later. But unsaved data takes the cache's room, so late lookups rose from 0.48 to 0.54, and the late gain is only 0.5 µs.
At 3.5 times the spacing, the gain was 1.05 over the run and 0.8 late, and late lookups were 0.63 (m, once).
**The log and the reserve grow with it, and that was not measured.** The main job's disk is nearly full already: 180 million writes left 22 GB.

### On real nodes

Two clusters ran side by side, three times, each with a primary and a backup at a thirty-second of the size, at 50,000 writes a second. One had A and C to G. No answer was wrong, and `verify` passed in all six. The times are of the last 50 s of 125.

| µs a write, with its reads (m) | old | new |
| --- | --- | --- |
| the primary | 41.4, 41.5, 42.1 | **37.9, 38.0, 38.6** |
| its client threads | 22.1, 22.3, 22.4 | 22.8, 22.9, 23.1 |
| the backup | 26.4, 26.5, 26.8 | **22.1, 22.5, 22.6** |
| its client threads | 8.1, 8.5, 8.3 | 7.9, 8.2, 8.1 |
| % of writes over 20 ms | 10.6, 15.4, 13.0 | 12.7, 15.6, 14.8 |

So small a node spends more on each write, which makes the gain larger than it would be at full size. The shared cores were nearly full, and neither cluster was fresh.
The new one had more slow writes each time. It codes text with the transaction's locks held, which may be why; a real one should do that before it locks. Client threads are the primary's limit, so this needs watching.

### Not built

| option | what it would save on each node | why not |
| --- | --- | --- |
| **Each node builds a quarter of the runs, and ships them,** as in Tebis | 2.7 µs now, and 1.3 after A to G (e). It [was measured](../measurements/storage-path-roofline.md) at 3.2. | See below. |
| Every header coded once, and kept as its stored record | 0.4 (e) | Client threads would code 3.3 headers a write, and decode each that they read. |
| The engine's codecs in place of Zstandard in the log | 122 bytes for 149, packed in 1.2 µs for 1.8 (m) | After A, Zstandard makes 111 in 1.4. |
| Zstandard −7 | 0.8 to pack and 0.3 to unpack, for 222 bytes (m) | Half as much again on every disk and link. |
| Texts in a log of their own | under 0.2 (e) | Merges copy them without decoding, and they are an eighth of the objects. |
| Hashes stored with records | 0.15 (e) | It is a new format for what a batch of hashes would mostly save. |
| Dropping whole generations of the table, with no evictor | up to 1.1 | With half the table and nothing kept on a guess, a backup's lookups rose from 0.48 to 1.16 (m, once). |
| Tiers alone, under one filter, as SplinterDB's maplets | under 0.2 (e) | Garbage starts most of the merging, not the number of runs: [0.70 of 0.84](../decisions/fewer-bytes.md#the-policy). |

**What shipping costs in independence.** Each node can still digest its own changes, so replay stays checked. But one node's bad memory or bad merge would reach every copy, and the scrub would find them all equal.
That turns one fault into a loss of acknowledged data. Having a second node repeat each merge and compare the bytes closes that, and leaves about 0.7 µs (e).
It also makes a checkpoint wait for another node, so every node must still be able to do all the work. On separate machines it relieves only the primary. We would not build it for the one-machine number.

## A store far larger than memory

`lab` counts the blocks that lookups read, and passes them through a model of the page cache: CLOCK over 4 KiB pages, which written pages enter too. **No real disk was timed.**
For the store of [the figures of 0.3](../measurements/figures-of-0.3.md#ten-times-the-memory) the model gives 2.7 reads a write on four nodes, where the real disk made 2.4.

This store has 250 writes for each album and 26 for each user, which is about two billion objects, at a sixty-fourth of the size. It stands for 60 GB of runs, `--memory 16GiB`, and 19 GiB of page cache.
The primary's part is emulated by reading each object that a batch writes. The first column was counted twice, with different warm-ups, and agreed within 2%.

| reads of the disk a write: primary; each backup (m, modelled cache) | a third cached in pages | the same memory in objects |
| --- | --- | --- |
| texts on a page of comments | 0.52; 0.65 | 0.03; under 0.01 |
| the newest comments and pictures of an album, a block from each run | 0.23; 0.25 | 0.01; 0.01 |
| a write's user keys | 0.34; none | 0.14; none |
| a write's album keys and picture | 0.14; none | 0.12; none |
| pictures, albums' headers and likes that are read | 0.10; 0.16 | 0.07; 0.08 |
| **all** | **1.34; 1.07** | **0.37; 0.09** |

Merges and the scrub add 0.03 pages, read in order. The 4.5 reads of four nodes allow 25,000 writes a second on one disk of 140,000, which is about what was seen. **Reads cause nine tenths of them, and writes a tenth.**

The cause is the order by hash. A page holds a hundred unrelated objects, so the page cache can hardly tell hot from cold, and with a third of the files it saves only half of the reads.
Yet only the newest 20 comments of each album are ever read, which is an eighth of the store.

| with the same memory in all; one run each (m, modelled cache) | primary | backup | four nodes |
| --- | --- | --- | --- |
| as it is | 1.34 | 1.07 | 4.5 |
| text coded once | 1.20 | 0.95 | 4.0 |
| all of it given to `--memory` | 1.66 | 0.75 | 3.9 |
| that, and text coded once | 1.51 | 0.43 | 2.8 |
| each kind of key in partitions of its own | 1.10 | 0.48 | 2.5 |
| **a cache of single objects at their stored size** (twice: the second gave 0.37 and 0.09 too) | **0.37** | **0.09** | **0.63** |
| the same with under a third of that memory, and text coded once | 1.42 | 0.67 | 3.4 |

That cache is only a model. It charges an object its coded value and 15 bytes, keeps a scanned range as one entry, and takes in the headers that a checkpoint writes if their kind of key is read on that node.
It assumes that writes keep a cached range up to date. If they dropped it instead, up to 0.6 reads would come back on each node (e).
Its gain depends on what is read fitting in it, as the last row shows. It is the best that we found, and not a proven least. What is left is mostly first reads of old members, and users' keys.

At 400,000 a second the primary would then read its disk 150,000 times a second, and not 540,000. A backup would read 36,000 times, and not 430,000. One shared disk would allow about 175,000 writes a second (all e).
This does not contradict [the block cache's result](../decisions/block-cache.md), which held the same pages as the kernel does.

Putting an album's or a user's keys side by side saved only 5 to 11% of the reads (m, once, on the younger store), since they are written at different times and so lie in different runs.

## The published designs

These are from abstracts, summaries and manuals, and none was run.

| | its idea | here |
| --- | --- | --- |
| FASTER and F2 | a log of records, and a read cache of records | The table is the first. The second is what is missing. |
| Bf-Tree, TreeLine | cache records, not pages | **The same finding as above.** Their updates in place would write a page for each small object, and could not compress as runs do. |
| LeanStore | a buffer pool of pages | It needs hot objects to share pages, which hashed keys do not. |
| KVell | no sorting, and an index in memory | Its 17 bytes an item are 34 GB for two billion, against our 6. |
| SplinterDB | lazy tiers under one filter | Our merges are tiered already, and mostly remove garbage. |
| Tebis | ship the built index | It reports 1.06 to 1.54 times the CPU efficiency, and we estimate 1.13. |
| TigerBeetle | a tree for each kind of object; every replica compacts, to identical bytes | The first is the row of partitions above. The second keeps independence, as we do. |

## Wrong guesses

- *Replay is slow because each write visits a random shard.* Sweeping the shards in order, with one lock for each, saved 5%. It would add about 16 ms of lag (e), so leave it.
- *The templates' encoder is slow because it tries each byte.* It is a chain of dependent loads, step after step. Not trying gained nothing, and made checkpoints 4% larger.
- *A tight merge takes a third of the time.* It takes two thirds. A key's hash alone took 30 ns on these shared cores.
- *Most of a text's cost is finding its words.* Finding them at once saved a third. The rest is misses in the vocabulary.
- *Partitions for each kind of key would spare merges.* They wrote as much or more.
- *Give the page cache all spare memory.* On a backup that reads from the disk, the table makes better use of it, even at several times the size for each object. On the primary it does not.

## The design, in order

| | change | its gain on each node | format |
| --- | --- | --- | --- |
| 1 | C and D: one quick writer for merges and checkpoints. Then G and F. | 1.2 µs (m, summed) | none |
| 2 | A, with the vocabularies in a system table, and the coding done before the locks | 0.95 µs, a third less memory, 38 fewer bytes of log (m) | **log, peers and store.** Old values stay readable, since a last byte marks the new. |
| 3 | E, in the same format level. It needs AES instructions, or a slower path that gives the same digest. | 0.23 µs (m) | **digests of changes.** That of the state stays. |
| 4 | A cache of objects in their stored form behind the table, with direct reads, for stores that exceed the page cache | a seventh of the disk's reads (modelled); nothing in the main job | none |
| 5 | B, where the disk has room for its log and reserve | 0.5 to 0.7 µs (m) | none |

The prototypes of C and D leave out keys whose hashes collide, large values and divided merges, and they use x86's vector instructions and unchecked pointers. The project's tests were not run on them.

## What can be reached

| the main job's ninth minute on this machine | now (m) | with 1, 2, 3 and 5 (e) | and shipped runs (e) |
| --- | --- | --- | --- |
| a backup's storage, µs | 10.7 | 7.5 | 6.2 |
| the primary's, with the coding that moves to its client threads | 10.0 | 7.3 | 6.0 |
| all five processes | 94 | 82 | 77 |
| bytes that a node writes, over ten minutes (in `lab`, m) | 342 | 270 | 270 |
| bytes of runs that it holds (likewise) | 58 | 58 | 58 |

That is about 15% more writes a second. 400,000 with a quarter of the cores idle needs 60 µs in all, so the rest has to come from client threads, which take 45.

## Repeating it

Apply [the prototypes](../patches/storage-path/prototypes.patch) to `9608effa` with `git am`, and [the tools](../patches/storage-path/tools.patch) with `git apply`. The raw results were not kept. Each option is off unless its `X_` variable is set: `CODED` (A), `SPACING`, `MERGE`, `WRITE`, `DIGEST`, `WORDS`, `FAMILY`, `SWEEP` and `TEMPLATES` (I).

```sh
cargo build --profile lab -p lab -p abreast
lab gen main.log 24000000 4000000 400000 && lab recode main.log
COMMON=BUDGET=1007 race.py lab main.log 1280 330000 3 old CODED,WRITE,WORDS,MERGE,DIGEST,FAMILY,SPACING=2

lab gen old.log 16000000 625000 62500
X_SIM=300 RESULTS=disk.jsonl COMMON=BUDGET=200,LATE=0.8,READ_FROM=0.5 race.py lab old.log 256 900000 1 OBJECTS=300 OBJECTS=300,PRIMARY
disk_reads.py disk.jsonl 300 && disk_reads.py disk.jsonl objects

SAVE_TEXTS=$PWD/texts lab recode main.log
nodes.sh CHECKOUT ABREAST X_CODED=1 X_TEXTS=$PWD/texts X_WRITE=1 X_WORDS=1 X_MERGE=1 X_DIGEST=1 X_FAMILY=1
```
