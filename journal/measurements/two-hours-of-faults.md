# Two hours with a fault each minute

Does anything drift while nodes keep failing? This is one run of `scripts/bench-soak.py --rate 6000 --threads 1` on `28b61ec7`, with seed 2434363566.
Four nodes of 256 MiB in three zones held a store of level size. The 120 faults were 27 kills, 27 pauses, 33 emptied folders and 33 lost zones.

| a node's median | first half hour | second | third | fourth |
| --- | --- | --- | --- | --- |
| resident, MiB | 250 | 250 | 256 | 253 |
| store, MiB | 158 | 159 | 157 | 155 |
| whole folder, MiB | 418 | 408 | 401 | 408 |
| compaction's debt, MiB | 0 | 0 | 0 | 0 |
| open files | 172 | 172 | 172 | 172 |
| threads | 49 | 49 | 50 | 51 |
| each second's p99 of acknowledgements, ms | 22 | 30 | 31 | 36 |
| the same of reads, ms | 10 | 14 | 15 | 18 |

43.5 million writes were acknowledged, no answer was wrong, and the nodes were identical at the end. Writes never stopped for more than 1.08 s.
The load did not use `ONCE`, and 0.15% of its writes and 0.2% of its reads failed.

**Memory, disk and files stayed level. Latency did not.** The run shared four cores with builds and tests, and the machine's load average went from about 60 to about 130. That is the likely cause, but only a run on a quiet machine can show it.
A node's process lived about five minutes on average, so this run says little about slow leaks.

## With a node that is never restarted

The same script ran for 125 minutes on `cbd84bee`, which has no witness, with `--rate 5000 --threads 1 --etcd` and seed 4105217207. A copy of it was changed to only pause the fourth node.
The 124 faults were 28 kills, 46 pauses, 21 emptied folders and 29 lost zones. The sizes are that one process's, and the latencies the cluster's.

| median | first quarter | second | third | fourth |
| --- | --- | --- | --- | --- |
| resident, MiB | 255 | 258 | 282 | 282 |
| store, MiB | 151 | 156 | 155 | 159 |
| whole folder, MiB | 371 | 374 | 364 | 378 |
| open files | 190 | 191 | 193 | 193 |
| threads | 52 | 56 | 56 | 56 |
| each second's p99 of acknowledgements, ms | 36 | 42 | 49 | 57 |
| the same of reads, ms | 17 | 20 | 23 | 27 |

Of 37 million writes and 75 million reads, none had a wrong answer, and 0.11% and 0.26% failed. The nodes were identical at the end, and writes never stopped for over 1.3 s.
That node's resident peak was 307 MiB, against a bound of 481. Its step of 24 MiB at half time is not explained.

**Latency rose by 60% again.** It had two cores, which full runs of the tests shared in the second half. But it rose from the first quarter to the second too, and in two runs of two, so load is a weaker excuse than it was.

## With the witness

It ran for 122 minutes on `2db40dcb`, with `--spare --rate 5000 --threads 1 --etcd` and seed 1070937842, on tmpfs and two cores of a virtual machine whose other cores were crowded.
The 121 faults were 17 kills, 60 pauses, 21 emptied folders and 23 lost zones. The first row is the spared process's.

| median | first quarter | second | third | fourth |
| --- | --- | --- | --- | --- |
| CPU, seconds a minute | 21.6 | 22.2 | 21.4 | 23.2 |
| any node's resident, MiB | 254 | 259 | 263 | 258 |
| any node's folder, MiB | 405 | 410 | 377 | 384 |
| each second's p99 of acknowledgements, ms | 39 | 73 | 196 | 474 |
| the same of reads, ms | 20 | 37 | 96 | 231 |

Of 36.5 million writes and 73 million reads, none had a wrong answer, and 0.18% and 0.37% failed. The nodes were identical at the end, and writes never stopped for over 1.8 s.
The spared node went from about 255 MiB to 287, with a peak of 306. Its step came with a burst of compaction's debt and open files.

**Latency rose twelvefold, but not steadily.** By ten minutes, the p99 was 49, 30, 35, 50, 49, 164, 107, 50, 573, 1,329, 410 and 97 ms. The worst half hour was that of a full run of the bug scripts on the other cores. The soak's own cores were 90% busy, so a small loss of speed makes a long queue. This run neither shows a drift nor rules one out.
