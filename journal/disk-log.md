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
