# The log on disk

**Problem.** Every write waits for two syncs, and four nodes may share one disk, with about 300 MB/s of log between them.
A torn end must be cut, and damage before the end must never be taken for one.

| option | 4 KiB sync | four writers of 256 KiB | |
| --- | --- | --- | --- |
| append through the page cache | 0.30 ms | 0.7 GB/s | not built |
| overwrite, with direct I/O | 0.06 ms | 2.0 GB/s | **chosen** |

Those figures were taken beforehand, on the bare disk. Three things follow from overwriting.

- **Where do written files come from?** Zeroing each segment first would double the bytes under load, and cost an idle node 64 MiB.
  So trimmed segments are reused. Until there are some, a small group brings 256 KiB of zeros with it, and a large one simply appends.
- **Old bytes look good.** A reused file is full of batches with sound checksums, and after a cut some have the right positions. So each use
  of a file has a salt, and a group's header carries a hash of its batches' headers. A cut starts a new segment and changes no file.
- **Share the last block, or pad it?** Sharing saves 2 KiB a sync on average, but rewrites acknowledged bytes, which a power cut can
  tear. Padding also gives the test for damage: a later group shows that the bad one had been synced.

**Measured** through `Writer::append`, once each, while the 32-core machine had a load average of up to 200 from other work, so only roughly:

| groups | writers | MB/s | median | p99 |
| --- | --- | --- | --- | --- |
| 200 bytes | 1 | | 0.19 ms | 4.0 ms |
| 60 kB, new files | 4 | 124 | 1.20 ms | 9.2 ms |
| 60 kB, trimming on | 4 | 153 | 0.88 ms | 8.7 ms |
| 250 kB, trimming on | 4 | 1,065 | 0.76 ms | 3.3 ms |

The rate follows the group's size, and groups grow by themselves when syncs are slow.

**A start** first read the whole log, to check it. But up to 64 GiB may be kept for another member, which is minutes of a cloud disk. Index
files would be one more thing to sync and to find damaged. Instead a start reads only the header of a segment that lies behind the checkpoint and within one epoch:
the next header says where it ends. Whoever first reads it pays for the check.

**Left as it is.** Damage to the last group passes for a torn end, which the rule that a start
proves nothing covers. The path for filesystems without direct I/O has not been run.

## Packed on disk

**Problem.** With four nodes on one disk, the bytes that they write bind before their cores do, and the log was about 240 of them a write on each.
It was already compressed for links between machines, and unpacked again before it was saved.

150,177 records from a real log of the photo workload, in groups of 1,280, which is one seal at 400,000 a second, each cut into slices of 64 KiB. Bytes a record on disk
with the groups' padding, and µs of CPU a record. One run on a busy machine, so the times are rough.

| | bytes | pack | unpack | one primary and three backups | bytes, in groups of 80 |
| --- | --- | --- | --- | --- | --- |
| plain | 248 | | | | 271 |
| LZ4 (`lz4_flex`) | 136 | 0.54 | 0.09 | 0.81 | 161 |
| Zstandard −3 | 130 | 0.61 | 0.20 | 1.22 | 158 |
| Zstandard −1 | 119 | 0.71 | 0.21 | 1.34 | 152 |
| **Zstandard 1** | **95** | 0.76 | 0.26 | 1.54 | 120 |
| Zstandard 3 | 91 | 1.17 | 0.28 | 2.00 | 115 |
| Zstandard 6 | 89 | 4.00 | 0.34 | 5.01 | 111 |
| each key without what it shares with the one before, plain | 222 | | | | |
| the same, and Zstandard 1 | 92 | 0.76 | 0.26 | 1.55 | |

Level 1 it is: 0.7 µs more than LZ4, for all four nodes, takes another 30% off. Sharing keys' prefixes would save 4%, and keys could no longer be borrowed from the record.
Slices of 32, 64, 128 and 256 KiB gave 97, 95, 94 and 91 bytes. The benchmark's texts are made-up words; other data will pack differently, and what does not lose an eighth stays plain.

**Who packs.** One thread would stop at about 1.3 million records a second, and make each seal at 400,000 wait 1 ms (both from the table). Packing batches as they fill would leave
the last of each seal, which is most of it at that rate. So the sealer shares out slices among itself and three helpers, outside the driver's lock, and takes back any that they have not woken up for.
A primary that is closing logs what is sealed as it is, without waiting. While the sealer is held by its disk, nothing is packed, and so nothing more is shipped; nothing could commit then anyway.

**Who unpacks.** Whoever first asks a batch for its records, which is a replay worker, into blocks that it uses again. Receiving, syncing, confirming and relaying never do.

**In a running cluster,** `--rate 400000 --reads-per-write 0` for 5 s, with the data in memory, on a machine too crowded for latencies to mean anything (a load average of 26 to 34). Three pairs in turn, µs a write:

| | before | after |
| --- | --- | --- |
| the primary's sealer and packers | 0.44; 0.36; 0.64 | 1.65; 1.46; 1.62 |
| its shippers | 0.83; 0.74; 1.04 | 0.51; 0.43; 0.46 |
| a backup's receiver | 0.52; 0.46; 0.85 | 0.30; 0.27; 0.30 |
| a backup's replay | 3.40; 2.57; 3.85 | 3.19; 2.91; 2.99 |

So moving fewer bytes pays for much of it. The write-only ceiling with one backup was 571,000 and 660,000, beside 614,000 and 626,000 before. `abreast bench replay` still feeds plain batches, so its figures leave out the unpacking.
