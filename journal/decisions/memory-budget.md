# One memory budget for requests, write sets and replies

**Decision, in force:** everything that a client can make a node hold draws on [one budget](../../crates/budget/src/lib.rs), before it is
allocated. A running request is counted in a thread-local tracker, and a connection's buffers in accounts. A request that is refused is
abandoned whole. Who waits and who gives way has since been decided anew, in [fair-shares.md](fair-shares.md), which also measures the cost in a release build.

**Problem.** 0.1 had separate limits for a command's reply, the rows that it loaded, a queued block, watched keys, unsent replies and the
record. Each bounded one thing, and the record's was checked at commit. So a block multiplied them: 3,000 `GET`s of one 1 MiB value, or 100
`SETRANGE`s, took a node past 2 GiB. Two scripts showed that, and reading the code found the rest of the class.

Peak resident MiB of the primary, with `--memory 256MiB`, one run each:

| | 0.1 | now |
| --- | --- | --- |
| a block of 3,000 `GET`s of 1 MiB | killed at 2,048 | 189, refused |
| a block of 100 `SETRANGE`s to 60 MB | killed at 2,048 | 319, refused |
| `COPY` of a list of five million | 1,052 | 489, refused |
| `MGET` of 16 million empty keys | 792 | 334, refused |
| 30 clients each `SET` 50 MiB at once | 1,012; 8 were taken | 542; 3 were taken |
| 8,000 clients each stop 10 bytes short of a 62 kB request | 1,038 | 343 |
| 8,000 idle clients, after one 60 kB request, reply and block each | 1,473 | 299 |
| 60 clients each pipeline ten `GET`s of 8 MiB | 435 | 355, none refused |

## Options

None of the losers was built, so they have no figures.

- **How the count reaches the code that allocates.** *An argument* would have to be held by replies, rows, headers and the write set, while
  the view that it comes from is borrowed. *A wrapper around the view* cannot tell an overwrite from a new write, so it would refuse 1,000 `APPEND`s to one string.
  *A counting allocator* learns too late, and would charge a request for filling the cache. *A thread-local tracker,* as in ClickHouse, needs none of that, and suits a
  script interpreter's allocation hook. Its price is that each site has to announce what it allocates.
- **Failing.** Making `put` and every reply fallible would touch each handler. Instead the first refusal is final: later writes and replies are dropped,
  reads are interrupted, and the commit is refused.
- **Hogs.** Reserving the last eighth for modest requests keeps those going, but would leave large ones refused for as long as a hog stays. A plain timeout would close
  clients that harm nobody. So a client is closed only if it has stalled *and* someone has gone short since.
- **The least budget** is six records, and a request may have three quarters of it. `GETSET` of the largest value has four copies in hand.

**Cost.** A request under 32 KiB touches no atomic. In a build without link-time optimisation, on a crowded machine, the clients' threads took 908 to 1,075 ns for a
pipelined `GET` before and 1,011 to 1,180 after, and 2,772 to 2,952 for a `SET` against 2,610 to 3,163 (four runs each). In a profile of `GET`, thread-local access was about 3%.
It has not been measured in a release build.

## Wrong guesses

- **That a write's memory can be given back when it has run.** The log and the store have copies until it commits, and overload is noticed only when its batch is sealed.
  Four clients that each pipeline six 60 MB writes peaked at 1,260 to 1,386 MiB. Counting a write until it commits made that 1,095 to 1,177.
- **That bounding requests bounds the node.** Most of what remains there is committed data: four checkpoints may wait, whatever their size. And a RocksDB merge holds
  a block of each file, so 22 writes of one 60 MB value, each with its own checkpoint, took the primary to 1,952 MiB and its backup to 1,843. That needs long values to be stored in pieces.

**Not counted:** the first 32 KiB of each account and a connection's spare buffers; the old input buffer while it grows; and what the engine reads for a miss, one value for each thread.
