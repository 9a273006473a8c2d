# Checkpoints and merges beside the log

**No longer in force.** One [I/O governor](io-governor.md) has replaced its throttles, and [our own engine](lsm-engine.md) RocksDB.

**Problem.** No run of 55 s was fresh, even at 150,000 writes a second: [syncs stalled](../measurements/slowest-requests.md) on the disk that four nodes share. And replay at 1.2 million
records a second stood still for 20 s. Both came largely from how the engine's background work was timed. Every figure is one run on a 32-core virtual machine.
The hosts differ a great deal, so **only rows that name the same machine compare**.

## What the disk does

A throwaway program wrote a mebibyte at a time, and synced 16 KiB beside that. The machine was building too.

| | it took | the longest sync |
| --- | --- | --- |
| new files, asking for 900 MB/s | 900 for 28 s; then spells of 250 to 350 between spells of 1,000 | 170 ms |
| new files, asking for 400 | 400 for 35 s; then spells of about 280, and one of 25 | 750 ms |
| the same 2 GB over and over, at 900 | 900 throughout | 82 ms, in the two worst of nineteen periods |

So **new blocks are dear, and the disk has slow spells**. Why is hidden from us. The log overwrites its files; checkpoints and merges cannot.
At 400,000 writes a second, checkpoints alone are 250 MB/s of new blocks. But at 150,000 they are 90, so those stalls had to be our own bursts.

## The bursts, and what replaced each

| it was | it is |
| --- | --- |
| a checkpoint took 2 µs a record, however long until the next: at 150,000, 3 s at full speed in every 10 | it goes 1.15 times as fast as records arrive, and syncs each mebibyte |
| one every 10 s or 512 MiB, so the first merges came after a minute or two | every 60 s or sixteenth of `--memory`, up to 1.5 GiB |
| merges ran flat out, at the lowest priority, one at a time until they were behind | up to sixteen run at once, each as fast as checkpoints arrive |
| a merge read 2 MiB ahead in each of twenty files, all at about the same moment | 256 KiB |
| merged files were deleted at once, and the disk discarded them while syncs waited | 64 MiB at a time |

These were measured together, with [the packed log](disk-log.md), so we do not know what each gave. On machine A, at 200,000:

| | seconds | acks p99 / p99.9 / max, ms | seconds with a p99 over 20 | written, MB/s |
| --- | --- | --- | --- | --- |
| before (`d0d5181`) | 180, of which 60 with merges | 11.7 / 84 / 152 | 12 | 330 to 540 |
| after (`dab08f8`) | 300, of which 10 with merges | 6.9 / 11 / 45 | 1 | 190 to 300 |

The old code was fresh there too, for the first time, so that machine's disk was a good one. **Part of the gain is only that merges come later:** after 60 to 80 million writes, not 25.
They are also fewer for good, by about half a round of merging at any size (an estimate). The price is a longer restart, digests that are compared less often, and more memory that cannot be evicted.

## Standing aside

At 400,000 the slow spells came about every 35 s whatever we did. So after a slow sync, checkpoints and merges wait. An imitation of four nodes' writes had
5.4% of its syncs over 12 ms without that, and 1.9% with it. In the store, the first version made things worse:

| 400,000, the first 150 s | machine | seconds with a p99 over 20 | the worst second's p99 | |
| --- | --- | --- | --- | --- |
| no standing aside | B | 29 | 246 ms | bad during the spells |
| standing aside (`63e83dd`) | B | 77 | 579 | better during the spells, and far worse after them |
| and catching up at only 1.5 times the log's pace (`eb956a7`) | C | 9; and 5, which was fresh | 50; 56 | kept |

A late checkpoint had gone flat out on three threads in every node. That took the machine from 19 busy cores to 26, which slowed the primary's eight client threads below the load (inferred).
**The last row is another machine, and also has a fix to the primary's locking,** so that standing aside is now better than not doing so is likely, and not shown.
A comparison on a fourth machine was lost, because its host took up to nine cores: 350,000 and 400,000 (twice) had acks of 875 ms and worse at p99.

## The stall of 20 s

Reproduced in 80 s with `bench replay --replay-threads 4 --memory-mib 2048 --rate 1200000` on an overloaded machine: a stall of 14 s. RocksDB's own log showed parts with up to 44 files waiting for
one of four merging threads, which ran at the lowest priority and got as little as a fifth of a core. With the same size of checkpoint and the new merges, the longest stall was 0.7 s,
and it carried 929,000 a second for 590,000. The machine's load was lower then, too.

## Fewer bytes

One part's 5.7 million objects from a real store, written again and read at random, on a busy machine:

| | MB | write, ns an object | a read, µs |
| --- | --- | --- | --- |
| **LZ4, blocks of 4 KiB** | 390 | 660 | 12.5 |
| none | 515 | 540 | 13.0 |
| LZ4, 16 KiB | 361 | 700 | 16.8 |
| LZ4 with a dictionary | 362 | 1,270 | 14.9 |
| Zstandard 1 | 313 | 1,260 | 21.2 |
| the same with a dictionary | 289 to 300 | 1,500 to 1,690 | 20 to 26 |
| Zstandard 1, 16 KiB | 288 | 900 | 42.0 |

Nothing saves over a quarter, since two fifths is new text, and the cores are as short as the disk. LZ4 stays.

## Wrong guesses

- *RocksDB's Rust binding cannot ask for gradual deletion.* Its `raw-ptr` feature can, in four unsafe calls. Gradual deletion truncates, which would have cut a table that a rebuild was sending; a review caught that.
- *Larger checkpoints would be much smaller for each write.* They are 155 to 160 bytes, where they were 150. Small collections are written whole, and grow. Merging brings it to about 100.
- *More client threads would ride out the bursts.* Twelve were no better than eight at 400,000 (the two runs on machine C, in that order), and cost more CPU.

## What is left

The released build was [fresh for ten minutes at 170,000](../measurements/figures-of-0.3.md), and replay held 1.2 million a second for five with no stall over 14 ms.
But on machine C, 400,000 for 230 s was good for 180 s, and then merges began: p99 375 ms in all. 300,000 for 300 s met slow spells from 180 s on, in which syncs took up to 260 ms with the engine standing aside: p99 44.
**The disk's slow spells and the cores, once merges run, are the bottleneck.** On [machines with a disk each](../measurements/earlier-runs.md#01-on-separate-machines), it is what happens when the data outgrows memory.
