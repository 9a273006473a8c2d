# The fuzzer, and a limit on a request's CPU time

**Decision, in force: a command or a block is refused after `--max-cpu-ms` of CPU time, 30 s by default. [A fuzzer](../../docs/develop/testing.md#fuzzing-requests) judges real nodes by CPU time, peak memory and disk, in proportion to what they are sent.**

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

## The steps and the bounds

### A round

The seed and the round's number determine a round's requests, but not their timing.

1. **Build data:** strings of up to 64 MiB, collections of up to 370,000 members, and up to 90,000 other keys. Names may be long, share a long prefix, or collide under an unkeyed hash.
   Some rounds write the data again for each of up to 24 checkpoints. One round in 32 begins with 4,096 `SETRANGE`s on a value of 1 to 60 MB.
2. **Attack it** from up to 64 connections, on the primary and the backups, as an admin and as a read-only user.
   - They send pipelines and transactions of every command that `COMMAND` lists, with extreme numbers, slow patterns, and the same key or command up to half a million times.
   - Some never read their replies, never finish their last request, or disconnect.
   - One command in ten goes through a Lua script. Up to eight other scripts call Lua's libraries with awkward values, or use all the time or memory that they can. One round in 16 also has a script that never ends.
   - In one round of four, a client queues a transaction of 150 MiB and stops, while others do large but ordinary work.
   - One command gets an argument of 240 MiB in each place in turn, and then two of half that size in neighbouring places. Successive rounds go through all the commands.
3. **Disconnect,** in one round of four. Clients disconnect or close their sending side while their requests wait, and others disconnect while theirs run.
4. **Compare.** Every node takes a checkpoint, and their digests must agree. Now and then, one node or all are killed and restarted.
5. **Clean up,** by deleting, overwriting or expiring each key.
6. **Exceed memory,** in one round of four. It builds collections larger than memory, restarts the nodes, writes once to each collection and reads all of it.
   A node may then take only 1.1 times `--memory`, plus 200 MiB, plus the 96 MiB of the clients' shared pool.

A command that [the table of syntax](../../crates/check/src/fuzz/syntax.rs) lacks is still sent, with arguments guessed from its arity.
A blocking pop, or a `WAIT` for more backups than exist, gets a timeout of 1 ms, since it would rightly never end.

`make test` includes a short run with `--short-pipelines`. That cuts the `SETRANGE`s to a few dozen, and leaves out the huge arguments and steps 3 and 6.

### What fails a round

A node may refuse any hostile request. It must not do any of these:

- exit, log an error, or send something that is not RESP;
- differ from the other nodes, or refuse to delete a key;
- keep a connection that was reset, or its memory;
- leave [ordinary work](../../crates/check/src/fuzz/ordinary.rs) unanswered, or refuse it for lack of memory;
- exceed [a bound](../../crates/check/src/fuzz/bounds.rs) in the table below.

*Ordinary work* is work that Valkey should manage in the same memory, going by its size: building up to 32 MiB of data and reading it all back;
a pipeline of 100 MB that is sent before any reply is read; 64 requests of 6 MiB at once; and one of 60 MiB.

In the table, a request's *size* is its bytes plus 128 for each argument, and a transaction is one request. The size of the *data* is that of the round's writes so far.

| on each node | bound |
| --- | --- |
| peak resident memory | twice `--memory`, plus 1 GiB, which is 16 copies of the largest record |
| CPU time in one step | for each request, 100 ns for each byte of its size and of the data; 4 s for each connection; and for the node's own work, 4 s, one more pass over the data, and a quarter of a core |
| growth of the data folder in one round | six times the requests' size; for each write, six times the data, counting up to 64 MiB of it; and 256 MiB plus one copy of the folder, for log segments and compaction |
| another client's wait for a `SET`, or for a `GET`, a `SCAN` and an `ECHO` of 2 MiB | 10 s, plus 4 s for each hostile connection |
| the length of a step or a restart | 60 s more than its bound on CPU time |

The 4 s is twice the nodes' `--max-cpu-ms`. These bounds catch a wrong order of growth, even on a busy machine. They do not measure speed.
