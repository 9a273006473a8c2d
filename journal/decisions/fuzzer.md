# The fuzzer, and a limit on a request's CPU time

**Decision, in force: a command or a block is refused after `--max-cpu-ms` of CPU time, 30 s by default. [A fuzzer](../../docs/testing.md#fuzzing-requests) judges real nodes by CPU time, peak memory and disk, in proportion to what they are sent.**

**Problem.** The memory budget does not bound work. A request can name one large key many times, and so cost the product of its own size and the data's.
The fuzzer's first runs found this repeatedly: a `ZUNION` that named one set 3,060 times, and a `WATCH` that named one 60 MiB string 174,000 times, were stopped by it after 98 and 83 s of CPU time.
Such a request keeps one of a few slow-path threads, and a write then keeps its locks as long again.

| option | why not |
| --- | --- |
| Mend each command: drop repeated keys, choose the cheaper algorithm for a difference | A block of the same command multiplies all the same, and so will scripts. |
| Count steps or bytes, and limit those | It is repeatable, but steps differ too much: one `INCRBYFLOAT 1e4900` takes 4 ms. |
| Limit the time on the wall clock | A slow disk or a busy machine would get sound requests refused. |
| **Limit the thread's CPU time** | Chosen. It rides on the memory budget's way of abandoning a request, and a slow write meets it in its dry run, with no locks. |

Only the last was built. A request reads no clock in its first 32 steps, and the CPU clock only after a millisecond. The same limit, at 5 ms, moves a request off a thread that has other clients.

**The default is a compromise.** On a crowded machine, with a build that was not fully optimised, one `SADD` of 1.5 million members took the node 12.5 s of CPU time, so 10 s was too little.
`KEYS` over 3 million keys on a 64 MiB node had not finished after 40 s, so 30 s refuses that, where 0.1 had no limit. A client that means harm can still hold a key for half the limit, again and again.

## What else was found

| finding | how | before | after |
| --- | --- | --- | --- |
| Each `FLUSHALL` added to a list in all 4,096 shards, which only a checkpoint pruned | by hand | 20,000 took 195 s and 264 MiB | 21 s and 42 MiB |
| Each deletion of a collection left a generation, which every later write went over | by hand | 10,000 `SADD`s and `DEL`s took 3.7 s of CPU time | 0.9 s |
| The sweeper read every value every 100 ms | by hand | three 60 MB strings kept a core busy | it rests ten times as long as it works |
| `COMMAND LIST` read all of a 20 MiB pattern for each name, on a thread with other clients | by reading | 9.9 s | 0.2 s, on a thread of its own |
| 256 silent callers on the peer port took over 1,500 file descriptors | by reading | a node with a limit of 1,024 panicked | 32 are let in |

I first took the `FLUSHALL`s' cost for that of the generations. The profile showed a binary search in 4,096 cold lists instead, and both were real.

**Not mended: RocksDB holds large objects whole.** A merge keeps one block of each file, and a file's first and last names stay in memory and in the manifest.
Sixteen sets of one 20 MiB member each, with a checkpoint after each, took a 64 MiB node to 2,579 MiB, and 1,829 stayed. Writing 60 strings of 60 MB took one to 1,155 MiB.
It needs long values stored in pieces, and long members under a digest. The fuzzer's bound on memory was not raised for it, so **a long run still fails**, as with `--seed 1 --round 106`.

## Does the fuzzer find the known bugs?

These rounds fail on 0.1 (`b716c52`), each with `--seed 1` unless another is named.

| bug | round | what failed |
| --- | --- | --- |
| a read-only user's block of reads | 2, which `make test` plays | memory |
| a long key with many members | 11; 17 | memory; disk |
| one key named many times | 18 | CPU time |
| a collection that cannot be deleted | seed 2, round 18 | `UNLINK` was refused |
| blocks of slow writes | seed 2, round 33 | a bystander waited 58 s |

Hash flooding (CPU time) and a block of writes (65,536 `COPY`s; memory) were found by an earlier draft, whose rounds differ. The code that draws them is still there.

**A mistake in the fuzzer.** It first added up the offsets of all `SETRANGE`s as data, even on one key. A block of 31,000 was then allowed hours, and ran on 0.1 for 13 minutes without failing.
Padding now counts once for each key, and that round (seed 2, round 9) fails after 113 s.
