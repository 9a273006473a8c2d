# Structure, and readiness for the coming work

A review of `c0f0f06`, by reading. Nothing was built or run. Counts come from the source; figures marked ~ are estimates.

**Keep the architecture.** The 20 crates depend on each other one way. `replication` has no I/O, `View`, `Job` and `Engine` are good interfaces, and the Rust has almost no copied code. The debt lies inside `cluster` and `server`, in the test harness and in the prose.

Work in this order:

1. Moves and renames (section 3), and the test runner (section 4).
2. Five shared interfaces and one format change (section 2).
3. Features, in parallel. Engine work, the RDB codec and stream layouts need only step 1.

## 1. Structure

| where | what is wrong |
| --- | --- |
| `cluster` | 39 top-level files. **21 files import each other in a circle** (11 in the earlier plan; `lib.rs` says five). 23 files take the driver's lock (formerly 14), on 84 lines. `Shared` has 21 open fields. |
| `store/src/lib.rs` | `Store` has 61 public methods, and its `Shared` 40 fields. Many are gauges that `cluster` polls. |
| `server/src/session.rs` | 835 lines and 23 fields: dispatch, `MULTI`, `AT`, `WAIT`, memory accounting, misses and failover. |
| `server/src/connection.rs` | Sockets and policy share one loop: 15 kinds of `Pause`, a nine-way `select!`, and polling because "nothing announces it". |
| command dispatch | Nine server files match command names as strings, apart from the table. |
| `cluster`'s `requests`, `folder`, `slow_disk` | The first mixes RPC, `trust`, `verify` and `rebuild`. The second knows ten JSON files. The third also handles clocks and networks. |
| names | `Backup` is three types in `cluster` alone. "Reserve" means disk ballast, client memory, touched pages, key locks and system keys. |

| named constants, without tests | durations | other numbers |
| --- | --- | --- |
| `replication` | 6, plus 8 `Timing` fields, which about 50 lines scale or add to (`timing.disk * 3 / 2`) | 11 |
| `cluster` | 78 | 52 |
| `server` | 38 | 50 |
| `store` | 22 | 103 |
| `budget` | 16 | 5 |

Little can be deleted safely, because a regression test pins nearly every special case.

| mechanism | replace with | lines saved | when |
| --- | --- | --- | --- |
| Two handover systems with 11 triggers. The five in `slow_disk.rs` escape the simulator. Six rankings of successors: `elect.rs:179`, `operate.rs:73`, `progress.rs:230`, `:253`, `:272`, `slow_disk.rs:62`. B244 had to mend two. | Sensors in `cluster`; one rule, one backoff and one ranking in `replication` | ~200 | before zones |
| Ten JSON files, with hand-written accessors | One typed `StateFile<T>`, with the same bytes. It also stops `folder` importing its users. | ~100 | any time |
| Waits that poll; `Pause` variants that differ only in what they await | One wait with a waker and a deadline | ~150 | step 2 |
| The store's gauges | Two snapshots, `SpaceUsage` and `Health` | ~100 | before engine work lands |
| In `tests/bugs`: 24 files with a proxy, 20 with `flip`, 40 with embedded C | One library | ~2,000 | any time |
| Splicing two corrupt copies of a batch, by exploiting XXH3's internals (`joining`, `columns`, `lanes`, `likeness`). Eight later bugs concern it. In B203 and B204, now mended, it served bytes that nobody wrote. | Take a whole sound copy, or stop | 661 | **Freeze.** Deleting it withdraws tested behaviour. |
| Cluster clock (1,365 lines), digest disputes (1,218), full disks (1,088) | Nothing cheap | 0 | Freeze: no new special cases. |

No library would replace much. `fsst-rs` was measured, and lost.

## 2. The coming work

### Build these first, each with one owner

| interface | what it is | needed by |
| --- | --- | --- |
| **A. Command table** | One file for each group. Flags replace name matching. `Keys` gains a function variant: it cannot describe `BLPOP` or `XREAD`, and `CountedAt` would take `EVAL`'s script for a key. | every new command |
| **B. Request context** | Database, user and retry token, passed to `Job`. `stored_key` takes the database. | databases, scripts, retries, sharding |
| **C. Wait and mailbox** | One way to park a connection, and one bounded queue of pushed replies | blocking commands, pub/sub, feed, request path |
| **D. Committed-log cursor** | Reads `Tail` up to the readable position, on any node, and can hold back trimming within a bound. Do not hook `Leadership::publish`: it has only headers, and runs under the driver's lock. | pub/sub, blocking commands, feed, restore |
| **E. Format level** | Described next | every format change |

### Change the formats once

**The peer protocol has a version, 10, but demands equality.** Messages are positional postcard, so a new field breaks older nodes. The version also rises with the value layout and the engine's files, and `format::check` refuses older folders. An unknown record tag or value kind panics, and a panic aborts the node.

Make version 11 the last upgrade that stops the whole cluster:

- The handshake negotiates a range of versions. `Config` gains a *format level*, raised only once every member supports it. Nothing new is written before then, and folders of format 7 still open.
- Members gain a `zone`. `Remarks` becomes self-describing.
- Records gain a length-prefixed *event* entry, which replay skips.
- Values gain `Kind::Stream`, and keys a database prefix.
- Reserved keys numbered 4,096 and up hold system tables. `of_reserved_key` now folds them into the expiry index with `% SHARDS`.

Keep the 88-byte batch header, which four scripts parse.

| feature | plugs in at | what is in the way | format |
| --- | --- | --- | --- |
| Faster requests | `server/net`, C | Accounting runs on every pass of the loop. A write with a deadline runs twice and takes an extra round trip (B205). `journal/measurements/many-connections.md` measured **io_uring at 6% at best**, so profile first. | none |
| Cheaper storage | `Engine`, `vfs` | `Room::measure` depends on compaction's internals. Rebuilds ship raw files. | level, if runs change |
| Lua | a new crate on `mlua`; a `Job`; A, B | **An undeclared key would abort the primary** (`txn/scope.rs:187`), and the slow path validates only declared keys. Interrupt, widen the lock set and retry. Jobs run again, so scripts must keep no state. | system table for functions |
| Blocking commands | C, D | No registry of waiters. Register before the last check, wake in order, and release on demotion. | none |
| Pub/sub | C, D | Subscriptions carry only Sentinel's news. Replay after a start must not publish again. | event |
| Streams | `commands/layout`; A, C | Trimming leaves tombstones in a scan's way; copy the list's answer. | kind |
| 16 databases | B | `Totals`, `ClearAll` and `SCAN` are global. Each database needs counts, and a generation for `FLUSHDB`. The prefix must not collide with existing binary keys. **The widest change: land it early.** | prefix, system table |
| RDB; following Redis | a new `rdb` crate; a `Job` | Keys over 64 MiB need several records. Commit the source's offset with the data. Following needs databases and streams. | system table |
| Change feed | D | The log holds physical objects, so `commands/layout` needs a decoder. Members of long keys carry only a digest of the name. | event, to name the command |
| Restore to a position | D, `archive` | Archives have no log. Time and totals exist only at batch ends, so offer those first. | archive manifest |
| Exactly-once retries | B, `execute::commit` | Save the token and reply in the same record, lock the token, and expire it. | system table |
| Zones | `lead.rs:178`, `sync_set`, `elect` | Elections need all but one of the sync set, so **losing the primary's zone stops the cluster if it held two members**. Change the commit and election rules together, in the simulator first. | `Config` |
| Rolling upgrades | E | CI has no test with two builds. | handshake |
| Sharding | slot check in dispatch; one cluster for each shard | Keys lie in SipHash order, so moving a slot scans everything. Positions and atomicity become per shard, which changes the contract. **Defer it, or ship fixed slots.** | slot map |

## 3. Layout and names

`cluster`, `server`, `store` and the tests can be moved independently. Change no logic. Apply the renames last, in one commit, and mend the links in `ARCHITECTURE.md`.

Folders give each topic a place; they do not break the circle. For that, later, make `Shared::driver` private and publish a read-only status snapshot.

| folder | files (old name in brackets) |
| --- | --- |
| **`cluster/src/`** | unchanged: `driver`, `service`, `options`, `error`, `balancer`, `clock/`, `digests/`, `link/`, `transfer/`, `crash_tests/` |
| `node/` | `mod` (node), `listener` (callers), `maintenance` (chores), `handover` (slow_disk), `audit` (auditing) |
| `admin/` | `requests`, with `trust` and `verify` split out; `archive` (backup), `status`, `failovers` |
| `primary/` | `leadership`, `group_commit` (sealing), `log_sender` (shipping), `send_stream` (outflow), `admission/` |
| `backup/` | `log_receiver` (intake), `replayer`, `relay/` |
| `peers/` | `mod` (peers), `reverse_dial` (callback) |
| `recovery/` | `mod` (recovery), `log_repair` (restoring), `store_retry` (second_look) |
| `wal/` | `queue` (disk), `flush` (writing), `tail`, `sync_times` |
| `coordinator/` | `mod` (coordination), `watermark` (evidence) |
| `space/` | `accounting` (room), `ballast` (reserve) |
| `data_dir/` | `mod` (folder), `format` |
| `runtime/` | `shared`, `worker`, `events` (outlets) |
| **`server/src/`** `net/` | `listener` (from lib), `worker`, `connection`, `handshake` (gate), `coalesce` (naps), `commit_watch` (relay) |
| `session/` | `session.rs` split into `mod`, `dispatch`, `multi`, `position`, `accounting` |
| `exec/` | `mod` (execute), `optimistic` (slow), `runner`, `jobs/{single,watch,block,queue}`, `misses`, `prefetch` (warming), `backoff`, `expiry` (sweeper) |
| `commands/` | `mod` (local), `auth`, `client` (client_command), `subcommands`, `info`, `sentinel`, `admin`, `wait` (copies), `pubsub` (subscriptions) |
| `client/` | `mod` (client), `registry`, `input`, `output`, `memory`, `hangups`, `latency` (waits) |
| **`store/src/`** | Keep the folders. Split `lib.rs` into `store`, `shared`, `apply`, `pressure`, `space`. Move `audit`, `cached`, `digest`, `scrub` and `underway` from `checkpoint/` to `integrity/`. |
| **`crates/*/tests/`** | One `main.rs` each for `store`, `sim`, `log`, `commands` and `server`. Tests that include source by `#[path]` stay apart. |
| **`tests/bugs/`** | `lib/`, `clients/`, `clock/`, `data_loss/`, `digests/`, `disk_space/`, `failover/`, `log_repair/`, `memory/`, `requests/`. Dissolve `mended/`. Twenty scripts find files by their own path; give them one `ROOT`. |
| **`journal/`** | `decisions/`, `measurements/`, and `bugs/NNN-name.md` for the 247 bug files. Generate their index from `cases.txt`, and check links in CI. |

| now | rename to |
| --- | --- |
| `Pace::{Quick, Patient}` | `IoMode::{NonBlocking, Blocking}` |
| `Scope`; `rehearse`; `untidy` | `LockSet`; `dry_run`; `dirty` |
| `Thermometer`; `Upcoming`; `Tray`; `Blocks` | `HotShards`; `GroupPrefetch`; `AppendBuffer`; `BufferPool` |
| `Manner`; `Course`; `Lookout`; `Errand` | `RequestFlags`; `ConnectionState`; `HangupDetector`; `AdminTask` |
| `Remarks`; `Bulletin`; `Snag`; `Outlets` | `Gossip`; `DigestReport`; `RebuildBlocker`; `Events` |
| `Room`; `Reserve`; `Folder`; `backup::Backup` | `DiskSpace`; `Ballast`; `DataDir`; `Archive` |
| `Tenure`; `Ailment`; `Weakening` | `EvictionTimer`; `Degradation`; `Mutation` |

**Leave thread names, log messages and file names on disk alone.** Nine test files find their target by a thread's name, such as `sealer` or `auditor`. After a rename they could pass without injecting their fault. Twenty-five scripts name the JSON files.

## 4. Tests and CI

**First close a hole.** `tests/bugs/run` exits with 0 when a mended case crashes, times out or fails an `assert`, and when it skips every case for want of namespaces. More parallelism would therefore drop tests silently. Run a case with no verdict once more, alone, and then fail.

No stage's time is recorded, so print those first. The estimates below divide up the known total. Fifteen minutes looks reachable, but narrowly.

| stage | why it is slow | minutes now | change | aim |
| --- | --- | --- | --- | --- |
| Install, lint, build | They run in turn. A cold build takes about 2 minutes. Then 78 test programs each pay for LTO. | ~7 | Overlap them, with clippy in its own target folder. Merge test programs. | 4 |
| About 1,100 cargo tests | One program runs at a time. Six fault runs share a mutex. | ~13 | nextest, longest first | 4 |
| 370 script cases | **Six at a time**, in file order, and many mostly wait | ~19 | 24 slots, longest first. `cases.txt` gains seconds, cores and memory; some need 10 GiB. | 5 |
| Three solitary scripts | They need a quiet machine. | ~1.5 | none | 1.5 |

nextest gives each test a process, which **disables three limiters**: `HELD` in `ports.rs`, `TURNS` in `harness.rs` and `ONE_AT_A_TIME` in `faults.rs`. Replace them with `threads-required`, build `abreast` first, and keep `cargo test --doc`. In return, the cluster's tests stop sharing one address space.

A profile without LTO is the next saving. `journal/decisions/build.md` rejected it because of RocksDB, which has gone. Tests of real processes must keep the shipped binary.

| cause of flakiness | example | remedy |
| --- | --- | --- |
| Setup races background work | the two tests in `7506b84`; 363 fixed sleeps of 0.5 s or more, in 170 scripts | Wait for an observed state. Add a checkpoint gate like `replay_gate`. |
| Real timeouts on a stalled machine | the 2 s handshake; the 500 ms lease | Paused time for link tests. Dedicated cores for timed tests, and no compiler beside them. |
| Policy is tested through real threads | `cluster/tests/cluster/{room,scrub}.rs` | Write new tests against the simulator or pure functions. |
| Real bugs | B162, B175, B181 | **Never retry a failed verdict.** Run each new timed test 20 times under load before it lands. |

## 5. Docs

`contract.md`, the rules in `failover.md` and the deployment steps are good. Much else is diary: the README and docs cite commit hashes 46 times, and `performance.md` narrates runs. Known issues fill 54% of the README. `operations.md` packs deployment, runbooks and internals into 9,400 words.

Missing are a glossary, a contributor's guide, a recipe for adding a command, an upgrade policy, and advice on when to choose Abreast.

**README, in about 700 words:** what it is; when to use it; quick start; five promises; one current benchmark; Redis compatibility; five main limits, with a link to known issues; where to read on.

| `docs/` | pages |
| --- | --- |
| Use | getting started, clients, commands, compatibility, migrating from Redis |
| Operate | deploy, configure, monitor, secure, upgrade, archive and restore, runbooks by symptom |
| Reference | contract, guarantees, limits and timeouts, formats, known issues, glossary |
| Design | architecture, failover, replay, engine, time and expiry, memory, integrity |
| Develop | contributing, adding a command, testing and fuzzing, benchmarking, current results |

Tests parse the README's known issues, `operations.md`, `clients.md`, `configuration.md` and `commands.md`. Move each check with its text.

| where | now | better |
| --- | --- | --- |
| `README.md:106` | "If the only two copies of a batch are both damaged, in more than 8 to 16 turns between them, they may not be joined: if the garbage looks like the records, as noise does in packed ones…" | If both copies of a log batch are corrupt, Abreast tries to rebuild it from their intact parts. If that fails, the log is lost from there on. The cluster stops and says so, unless the batch was written in the last second. |
| `docs/operations.md:156` | "One that stops the queue, since it has the turn or has left no room in the reserve, gets three seconds in any case (one, soon after another had to give way), and ten if it goes on keeping the node waiting." | A client that blocks the memory queue is disconnected after 3 s without progress (1 s just after another eviction), or after 10 s of slow progress. |
| `Store::merges_due`, which returns `(u64, u64, u64)` | "What the compactions that are due have yet to read, the part of `largest_merge_bytes` that deletions may take meanwhile, and what the largest needs beyond `passing_bytes`." | "The work and disk space that pending compactions need." Return `CompactionDebt { unread_bytes, lendable_bytes, extra_space_bytes }`. |
