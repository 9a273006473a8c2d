# Shipping: fewer bytes, and fewer copies

**The problem.** The primary sent each backup its own copy of the log, compressed for it with LZ4. We
expected its outgoing bytes to run out first. Held to 1 Gbit/s it did stop at 275,000 writes a second with
three backups, sending 126 MB/s. [separate-machines.md](../measurements/release-on-separate-machines.md), as it was at `d0d5181`, has the setup and commands.

## Compression

180,139 records from a real log of the photo workload, cut into frames of 10, 50 and 400 records. Bytes
a record, with headers, and µs of CPU a record for frames of 50. One run on a busy machine, so the times are rough.

| | 10 | 50 | 400 | pack | unpack |
| --- | --- | --- | --- | --- | --- |
| raw | 252 | 246 | 245 | | |
| LZ4 | 166 | 143 | 135 | 0.47 | 0.08 |
| Zstandard −3 | 167 | 141 | 131 | 0.53 | 0.16 |
| **Zstandard 1** | 126 | **103** | 95 | 0.72 | 0.26 |
| Zstandard 3 | 125 | 102 | 91 | 0.95 | 0.27 |
| −1, with 128 KiB of context carried over | 124 | 118 | 117 | 0.68 | 0.17 |
| 1, the same | 107 | 97 | 96 | 0.83 | 0.27 |
| 3, the same | 98 | 89 | 88 | 1.45 | 0.28 |
| 3, with 1 MiB | 86 | 77 | 74 | 1.18 | 0.28 |

The last row flatters itself: the benchmark cuts its texts from a corpus of 1 MiB.

We chose level 1, a batch at a time. Context saves little on the large batches of a busy primary, and
needs a compressor for each backup. Without it a batch is packed once for all: 0.7 µs a record, where
LZ4 for three backups took 1.4, and for fifteen would take 7. At 1 Gbit/s the ceiling went from 275,000 to 337,000.

Since then the primary packs each batch as it seals it, [for the disks as well](disk-log.md#packed-on-disk), and links carry those bytes as they are.

## Passing the log on

| write-only ceiling | the network as it was | at 1 Gbit/s |
| --- | --- | --- |
| 3 backups | 508,000 | 337,000 |
| 15, a copy each | 412,000, sending 619 MB/s | 87,000 |
| 15, through three hubs | 466,000, sending 170 MB/s | 252,000 |

Three ways were weighed, and only the last was built.

- **A backup follows another backup.** Confirmations, leases and cuts would pass through a third node,
  and every safety argument would need making again.
- **The backup picks its own supplier,** and gives up on it after a timeout. It cannot tell a supplier
  that is steadily late from a primary that is, so a distant hub would never be noticed.
- **The primary sends fingerprints** on the backup's usual stream, and names a hub that has the batches.
  The state machine sees the same batches on the same stream, and gained only a getter. The primary
  already knows who confirms promptly, so it can replace a hub that is 40 ms late.

With three backups or fewer, every one is a hub and nothing is passed on.

**Limits.** There is one level, so with fifteen backups a hub sends four copies, and at 1 Gbit/s that
costs a quarter of the rate. Nobody knows where a machine is: several distant backups each get a copy
over the long link. If all three hubs hang at once, writes can wait 600 ms for the others to be fed directly.
The simulator does not cover any of this, since it is below the state machine. Unit tests, one story on real
sockets and the runs on separate machines do.

## A distant backup

One that was 80 ms away lagged 700 ms at 300,000 writes a second. That was repeated on one 8-core machine, by holding one backup's packets for 40 ms each way, with an MTU of 1,500.
`ss -ti` showed the cause: the send buffer, which Linux grows to 4 MiB by default. It carried about 35 MB/s, or 350,000 writes a second, and little was left for catching up.

A program may ask for a size, and gets up to twice `net.core.wmem_max`. That was 4 MiB here, but is 208 KiB in older kernels, where asking would do harm. So a link [asks only if it gains](../../crates/cluster/src/link/transport.rs).
Writes only, 8 s, data in `/dev/shm`, two runs each:

| | 4 MiB | 8 MiB |
| --- | --- | --- |
| 300,000 a second: lag's p99, ms | 440; 455 | 69; 90 |
| about 355,000, all that the primary could take: lag's median | 642; 733 | 41; 45 |
| the same: time limited by the buffer | 60% | 4% |

Several connections for one stream would need no setting on any kernel, but would have to be put back in order, and were not built.

## Wrong guesses

- That the network would carry 110 MB/s, as an earlier one had. It carried up to 989, and with three
  backups the bytes did not bind until we capped it.
- That acks of 200 ms at 180,000 writes a second came from the disks, or from congestion control. A memory
  filesystem gave 131 and CUBIC 309. Four times the client connections gave 32; we did not find out why.
- That the first machines would do. On one primary, a thread that slept for 1 ms spent a tenth of its time in sleeps of over 5.
