# A review of the design, at 9608effa

*What came of it:* [the structure of a request](../decisions/request-structure.md), [the format level in the log](../decisions/format-level-in-the-log.md), [one verdict](../decisions/one-verdict.md), [custody](../decisions/custody.md), [fitness](../decisions/fitness.md), [one guard of files](../decisions/one-guard-of-files.md), [positions that never repeat](../decisions/positions-never-repeat.md), [tests that see crashes](../decisions/tests-that-see-crashes.md).

By reading, with counts from the source, and three small trials. `~` marks an estimate. Nothing was built or profiled, so no gain in speed is claimed. Rust paths are under `crates/`, and are shortened where the crate is plain.

**Keep the crates and the three ideas:** a log of values, versions by position, and replication with no I/O. The crates depend on each other one way, files are small, and the product's Rust has hardly any copied code.
The debt is of another kind. Each fix added a field, a flag or a method to one of a few central types, so rare features now run through the common path.

| type | at the last review (`journal/decisions/structure.md`) | now |
| --- | --- | --- |
| `Session` (`server/src/session/mod.rs:66`) | 23 fields | 34, with 18 in `Link`, 10 in `HeldBack` and 9 in `RequestFlags` |
| `Store`, and its `Shared` (`store/src/shared.rs:19`) | 61 public methods, 40 fields | 86, and 60 |
| `cluster`'s `Shared` (`cluster/src/runtime/shared.rs:30`) | 21 fields | 30 |
| `View` with `Versioned` (`view/src/lib.rs:166`) | | 38 + 15 methods |
| `Transaction` (`store/src/txn/transaction.rs:55`) | | 27 fields |
| replication's `Node`, and its `Report` | | 52 and 40 fields |

Of the 184,000 lines, about 117,000 are the product without its tests and benchmark. All that follows removes ~4,900 of those, or 4%. The gain is in bugs and in conflicts between branches, more than in size.

## 1. The code

### One write, and one read

A like goes `Worker::visit_group` → `Connection::{receive, plan, run, finish}` → `Session::take_turn` → `run_whole_block` → `exec` → `Runner::run` → `execute` → `transact` → `Block::run_in_stages` → `Command::run` → `dyn View` → `Reader` → `commit` → `log_and_install` → the sequencer.
A read leaves at `execute` for `read_from` → `Snapshot` → `Reader`. The outline is natural. These parts are not:

| where | what happens |
| --- | --- |
| The way back up | One "not now" is translated through four types: `Unavailable` (8 variants), `Interrupted` (9), `Outcome` (12) and `Pause` (17). `exec/runner.rs:436-539` then matches pairs of them, and calls itself again at `:524`. |
| Variants stand for other things | `Pause::Overload` also means a paused machine, a clock in doubt and a lapsed lease (`runner.rs:502, 526, 631`, `session/blocking.rs:112, 186`). `Pause::Lock(now)` means "give memory back" (`runner.rs:506`). `Interrupted::Locked` means "the backup may be behind" (`exec/mod.rs:252`). `client/latency.rs:113` reports waits by these variants. |
| Decisions go by the text of errors | `Outcome::Refused(&'static str)` is matched against strings (`exec/mod.rs:154`, `runner.rs:497, 501`, `owners_ahead.rs:29`). The session reads its own output to learn what happened (`multi.rs:218`, `observe.rs:110`), and cuts errors back out of it (`output.rs:117`, from `session/blocking.rs:175, 183`). |
| Results go round the signatures | `Job` promises that a failed attempt leaves no trace (`exec/mod.rs:55`). Yet seven thread-locals carry an attempt's results or arguments: `stats/attempt.rs:26`, `tracking/reads.rs:38`, `exec/backoff.rs:65`, `notifications/misses.rs:22`, `key_usage.rs:16`, `store/src/awaited.rs:48`, `txn/obstacle.rs:15`. The last is a callback from the store into the server. |
| Two algorithms share each function | `IoMode` chooses between locking and optimistic runs at every level (`exec/mod.rs:180, 181, 191, 239, 250, 423`, `transaction.rs:112`, `transaction/view.rs:32`, `reader.rs:144, 258, 409`). `read_from` takes ten values, packed in tuples into seven parameters (`exec/mod.rs:265`). |
| Rare features lie on the path | Every slow write enters through the importer's `owners_ahead::transact` (`exec/mod.rs:424`). A read asks about imports (`:290`). Every snapshot is given `is_current` (`:204, 276`), whose only use is to recognise a `SCAN` cursor of 0.3 (`handlers/scans.rs:147`). Of the 39 lines of `commit`, 20 are about full disks (`:382-405`). |
| One rule, four copies | Background writers each repeat "admit, dry run, lock, run, take room, commit" outside `Job`: `exec/expiry.rs:107-145`, `databases.rs:135-161`, `databases/standstill.rs:60-66`, and in part `cluster/src/admin/requests.rs:191`. |
| One lock for everything | The sealer takes the driver's mutex five times a batch (`group_commit.rs:42, 44, 74, 121, 123`). About 110 lines in 27 files take it too, and some build the whole `Status` under it (`driver/mod.rs:298, 338, 345, 357, 461, 471`). |

### Eight restructurings

| | change | lines | when |
| --- | --- | --- | --- |
| 1 | One state for a request, and typed refusals | ~400 | **before** the request path |
| 2 | Separate the quick path from the slow one, and split `View` | ~300 | **before** the request path, with 1 |
| 3 | Make the format level reach the code that writes | ~600, a release later | **before** storage and replication |
| 4 | One snapshot of the store's state, and one verdict | ~400 | **before** storage |
| 5 | In `replication`, separate safety from the choice of a good leader | ~500 | **before** any change of its rules |
| 6 | An import has its databases to itself | ~1,800 | off the path in 2; the rest at any time |
| 7 | One queue for slow writes | ~350 | with the request path |
| 8 | One miss path, and one guard of files | ~550 | with storage |

3, 4 and 5 touch other files than 1 and 2, so all can go at once. None changes behaviour, so every test stays as it is.
`transaction/view.rs`, `runner.rs`, `session/mod.rs`, `session/blocking.rs`, `connection.rs` and `exec/mod.rs` are six of the ten files most changed since 0.3.0, with 14 to 17 commits each.

**1. One state for a request.** Its state is spread over four structs, and is reset by hand (`session/mod.rs:285-291`, `runner.rs:260`). B611, B651, B672, B677 and B706 were all state that lasted too long or not long enough.
"Has the client gone?" is kept in `input_ended`, `hung_up_at`, `mailbox.has_hung_up`, the stream's `has_seen_end`, and a lowered `max_wait` (`session/blocking.rs:119`). Ten bugs came of that, and one is open: B474, B537, B566, B574, B575, B603, B604, B614, B640, B648.

- Make a `Request` that is created when it is first tried, and dropped when it is answered.
- Make `Refusal` an enum, and turn it into text in one place.
- Make a wait `{ reason, wakes_on, deadline }`, and keep one state for the client's side of the connection.
- Pass one `Attempt` down in place of the seven thread-locals. The budget's tracker and the spare buffers may stay.

**2. Two paths.** `run_quickly` tries once, and returns either a reply or what it lacks. `run_slowly` owns the retries, rehearsals, aims and imports. Neither takes an `IoMode`.
About 16 of `Transaction`'s 27 fields serve only slow runs, scripts, imports or numbered databases, and every like sets them all (`transaction.rs:118-146`). Put them behind one `Option<Box<_>>`.
Split `View` into objects (read, scan, write, erase), time and keyspace. Its writing methods now panic by default. Make the background writers `Job`s.

**3. The format level has never been used.** `THIS_BUILD` is 8 to 8 (`replication/src/level.rs:62`), and no code that writes a record, value, file or message looks at it. `log`, `engine`, `store` and `commands` cannot even name its type.
So every change since 0.3.0 was hidden in bytes that 0.3 passes over: `data_dir/note.rs:4`, `view/src/claims.rs:80`, `layout/stream/clock.rs:6`, `stream/group.rs:167`, `scan_cursor.rs:8`, and five fields of `peers/notes.rs`. About 40 comments in 27 files explain 0.2 or 0.3.
Living beside 0.3 has cost ten bugs: B424, B451, B461, B481, B490, B547, B549, B562, B610 and B661.

- Move `FormatLevel` to `log`, and put the raising of it in the log, so that all nodes change at one position.
- Raise it to 9 once, for all the coming changes. Keep the readers of stored data.
- **Run the real 0.3.0 in CI.** The stand-in for the next release is this source with a number changed. The three scripts that run the real program are in no list of cases: `operations/upgrade_and_roll_back.py`, `migration/failover_to_released_stops_load.py` and `clock/reset_clock_splits_idle_times_by_version.py`.

**4. One verdict on the store's state.** "The store is behind" has eight definitions, over eleven flags that several threads set: `pressure.rs:17, 32, 60, 215`, `checkpoint/queue.rs:128`, `backpressure.rs:66, 130` and `driver/mod.rs:414`. A new checkpoint or cache would have to satisfy all eight.
The disk's allowance is one `u64` in which 0, 1, 1,024 and `MAX` are modes (`space/accounting.rs:240-252`; "these values are not amounts", `service.rs:275`). `merges_due` still returns three bare numbers.
Have the store publish one `Gauges`. One pure function turns that and the disk's state into admission, the pace of replay, the urgency of checkpoints and `enum Room`. Test it as `governor.rs` is tested, without threads.

**5. Safety apart from policy.** All 23 modules of `replication/src/node` are `impl Node`, and may touch any field. Roles are not types. The crate has 12 assertions in 8,500 lines, and none in `elect.rs`, `witness.rs` or `sync_set.rs`.
Whether a node has lost data takes 12 fields (`node/mod.rs:137-159`). Whether a leader is bad has six judges (`links`, `reception`, `progress`, `lapse`, `handover/reasons`, and the driver's `store_pace`), with 12 triggers in `docs/design/failover.md`.

- Make one `Custody` enum of those 12 fields.
- Move the judges behind one `Fitness`, which only advises, and cannot reach the commit, the lease or the quorum.
- Assert the invariants after each `advance`.
- The driver drops leases by the digests (`driver/mod.rs:135`), and works out who can save a write (`:297-366`). The simulator has a driver of its own, and sees neither. Move both in.

**6. An import has its databases to itself.** Imports account for 84 of the 402 bugs with scripts since B269, over twice as many as any other topic. Many come from letting clients write beside a running import, which the manual tells users not to do (`docs/use/migrating.md:23`).
For that, the cluster records every key's owner in every write: `handlers/import/{owners,claims,guard,ahead,libraries}.rs`, `view/src/claims.rs`, `owners_ahead.rs` and `scripting/imported.rs` have 1,107 lines, and the importer ~700 more.
Refuse clients' writes to a database until its import has cut over. The shards of one Redis Cluster may still load together, since their keys do not overlap. **This withdraws documented behaviour, and the decision is not to do it now.** Only take imports off the common path, as part of 2.

**7. One queue for slow writes.** A write that meets a slow one goes through polling, a global count of overtakers, a semaphore of "seats" and a global table of "lines" (`exec/backoff.rs:37, 45`), and then the store's own queue of reservations.
Each mended the last: B379, B512, B578, B643. Let a reservation be queued with a `Waker`, and take a thread only once it is granted. That removes most of `backoff.rs`, all of `obstacle.rs`, and part of `HeldBack`.

**8. One miss path, and one guard of files.** An engine's answer may lie in the table, a thread's `resolved`, `Reader::recent` or `Misses`, and `recently_resolved` keeps count beside them (`cache/reader.rs:117-123`).
A reader's mode is implied by three options and `Position::MAX` (`:99-106`). Give it an enum, and one buffer of answers for each group.
Deleted files are put back by three separate mechanisms: `log/src/disk/deleted.rs`, `engine/src/lsm/pool/names.rs` with `checkpoint/lost_files.rs`, and `data_dir/keeper.rs` with `node/files.rs`. Do that once, in `vfs`, so that a new file format gets it for nothing.

### Dead, old, or written by hand

- **Nothing of any size is dead.** By name, no public function is unused, and six serve only tests. `replay/src/graph.rs` (208 lines) is only a baseline, but the contract offers it on real nodes. The doubles `vfs/src/sim`, `engine/src/memory.rs` and `view/src/map.rs` (1,525 lines) are public in every build, and belong behind a feature.
- **Only for 0.3:** `has_never_moved`, `is_current` and `has_member_without_marks`, in five crates, and the forms under 3. Cursors need not outlive two releases.
- **A crate would replace little.** `mlua`, `tracing-appender` and FSST were each rejected for a recorded reason that holds. Four thread-striped counters or buffers could share one type (`lsm/tally.rs:27`, `sequencer.rs:157`, `latency.rs:66`, `store/src/report.rs:136`).
- The engine has three trained codecs beside Zstandard, in 2,062 lines. Their gains are measured, but each is a stored format that must be read for ever. Add no fourth.

## 2. The tests

| suite | size | verdict |
| --- | --- | --- |
| Rust | 1,754 tests, of which 263 are the simulator's; 99 rule mutations | The best part. Crash tests, mutations and the comparison with Redis are models of their kind. |
| `crates/check` | 6,700 lines | A good outside judge, with five short fault runs in CI. |
| `tests/promises` | 7,700 lines | A second judge of the same promises. CI runs two of its checks, and of the main one, with 49 faults, only the self-test. |
| `tests/bugs` | 674 scripts, 908 cases, 36,000 lines | Each stages one past bug with real processes and real time. 278 Python files are exempt from lint. Its library has three unrelated `Cluster`s, and 93 scripts subclass one. |

So most of CI's time goes on bugs that have been found, and little on searching for new ones.

### Two holes

1. **A node that crashes now and then passes.** About 466 scripts turn any exception into "no scene" (`tests/bugs/lib/scenes.py:28`), and the runner then tries again. Neither it nor any script looks for a panic. A trial case, whose primary was aborted in its first attempt only, passed with exit code 0 in three runs of three.
   `docs/develop/testing.md:14` says that a failed test is never retried. Have the harness fail the case if any node exits unasked.
2. **The checker's main faults skip the shipped replay.** `crashes_and_freezes` runs with `graph`, and `partitions_and_a_coordinator_outage` with `serial` (`check/tests/faults.rs:54, 60`). Add both with `sharded`.

### Time

These figures replay `costs.txt` through the runner's rule. The 29 cases with no line count as 16 s, and the two that build the next release as 20 s. All is scaled by 0.77, by which the same replay overshot the run of a06b983 (564 s for 432).
That gives 14.5 minutes for today, against the 15 that are seen. All the savings are estimates.

**Twenty-five cases marked `alone` take five of those minutes, one after another, on 32 cores.** None needs over four cores. There were three at a06b983.
Another 515 cases never use more than one core. The 64 mended cases in `disk_space` take a third of all the core-seconds.

| step | no test's limit, load or seed changes | saves | CI then |
| --- | --- | --- | --- |
| a | Run the `alone` cases three at a time, with nothing else. That is 12 cores at most. | 3.3 min | 21.7 |
| b | Run the 22 open cases after the merge, since they cannot fail a run. Measure the costs again, on an idle machine. | 0.3 | 21.4 |
| c | Make `zone_check` and `feed_check` cases of the runner. | ~1.2 | 20.2 |
| d | Build the program first, and run the one-core cases while the test programs link, on other cores. | 1.6 | 18.6 |
| e | Admit by mean CPU, up to 60% busy, where it is now about 40%. | 2.4 | 16.2 |
| f | Link the Rust tests without LTO, and keep the shipped program for real processes. | ~1.5 | 14.7 |
| g | Put the Rust tests of real clusters in the same pool. They reserve 3 to 6 cores, and use 0.64. | ~2 | 12.7 |
| h | Run the 36 cases of over 60 s before a merge only if it touches their crates, and always after it. | ~1.5 | 11.2 |

a to c carry little risk, but show a with 20 repeats first. d, e and g raise the load, so do them after the next section. **Twelve minutes on one machine needs all eight.** With two machines, a and b are enough: one builds the program and runs the scripts (~12 min), and the other runs the rest (~11.5).

### Failures now and then

With 886 cases that can fail a run, one failure in 1,700 for each refuses two runs in five. `--repeat 10` cannot see such a rate. So the scenes have to stop depending on time:

- **Wait for states.** 359 scripts have a fixed sleep of 0.5 s or more. `Cluster.ready`, which 383 use, never waits for the sync set, ends with `sleep(0.3)`, and returns normally when it times out (`lib/cluster.py:130-141`). Mend that first.
- **Ask the node, and do not guess.** B47's scene shrank its disks twice and slept, until the last commit made that "up to six times". Show the room's state, the checkpoint under way and each wait's reason in `status --json`, and wait for those.
- **Add named pause points,** as FoundationDB and neon do, in place of C code that finds a thread by its name.
- Have CI run each new or edited case 20 times under load. Run everything repeatedly after merges, and keep each case's count of failures and of "no scene".
- Write new regression tests in the simulator, or against `Session` and the pure verdict of 4. Add a script only if the bug needs real processes.

`cases.txt` changed in 149 of the last 368 commits, and the generated index of bugs in 63. With many branches, put each case's line in its own script, and stop committing that index.

### What a redesign would break

Counted by pattern, so the rows overlap and may be off by a few. About 120 scripts depend on storage, and 150 on any row.

| they depend on | scripts | which |
| --- | --- | --- |
| the engine's files: `pool`, `*.run`, `manifest` | 34 | 19 in `storage`; `digests/{rotten_index_blocks_every_rebuild, shared_storage_fails_one_block, unreadable_sector_crash_loop, restart_forgets_differing_digest}`; `disk_space/{deleted_secrets, flush_with_little_room, flushall_stalls_behind_unfit_merge, full_disk_with_reserve_lost, many_once_clients_block_flushall, merge_outgrows_its_inputs}`; `archives/{bad_sector_in_dead_data_stops_restore, blemish_hides_log, follower_writes_to_deleted_log}`; `failover/long_verify_never_ends`; `log_repair/search_strands_sound_store` |
| the log's paths; its bytes | 53; 11 | mostly `log_repair` and `storage`. `lib/segments.py:7` fixes the sizes of headers and pieces. |
| disks sized for today's bytes and margins | 44 | 24 in `disk_space`. **These may go on passing without reaching their fault.** |
| a value lying uncompressed in memory | 16 | the users of `lib/wrong_value.py`, and `log_repair/damaged_batch_in_memory_is_resent` |
| `health.json` or `digests.json`, which they write | 8 | five in `data_loss`, and one each in `digests`, `disk_space` and `storage` |
| threads' names | 8 | `digests/{restart_forgets_differing_digest, wrong_primary_serves_during_audit}`; `failover/{backup_hangs_on_other_nodes_disk, huge_record_meets_another_seal, long_verify_never_ends}`; `log_repair/{slow_sender_uses_up_restorations, sound_records_are_not_found}`; `memory/allocator_runs_out_of_arenas`. Also `check/src/stage/faults.rs:356, 394`, `server/tests/slow_holder.rs:16` and `store/tests/store/piled_up.rs:133`. |
| the bytes of a peer's hello | 6 | three in `clients`, two in `failover`, one in `data_loss` |

Preloaded C code also finds its disk by a path and a libc call, so io_uring or `mmap` would pass it by. Before storage changes, put files, sizes and values behind one `lib/layout.py`, and have every shim prove that it struck. Only those that name a thread do so now.

## 3. The documents

They are careful, and honest about misses. They are not short: 46 pages and 75,000 words. The first screen of the README, `contract.md`, `deploying.md` and the runbooks' tables are good.
Elsewhere each fix has added a sentence, until the exceptions hide the rule. Known issues are 53% of the README, as they were at the last review.

| where | now | instead |
| --- | --- | --- |
| `README.md:79` | "Or one of the two is away and the other away or empty, and two other running nodes were out of reach all along." | If etcd is rolled back unnoticed, and no node that knew of the later writes can say so, the rest go on from the old state, and those writes are lost silently. (Link to the cases.) |
| `docs/design/recovery.md:190` | "It also does if running nodes of two domains missed all of it, one of them cut off and not paused. Then all who took part must be away, but for one domain that has lost data." | A worked example with named nodes, in the module's comment. |
| `docs/design/failover.md:127` | "So if a copy has no room to spare beside a sound old store, writes wait for the copy. A cluster that has never had a primary, as after a restore, waits for its second store instead." | The same. |
| `docs/reference/limits.md:26` | "…every run counts, except one that it gives up to wait for a clock check or a reserved key… Behind its connection's uncommitted writes, it stops at a thirty-second of the limit, and starts again after them." | A slow write may run more than once, and the runs share one limit. |
| `docs/use/migrating.md:100` | "From a replica, that includes the writes that are still on their way to it. If the import cannot tell where those end, as it must at a cut-over, it says so, and goes on naming such keys." | Gone, with 6. |
| `docs/develop/performance.md:139-164` | cells such as "0.7; 0.37" and "0.6; 2.2; 2.2", from single runs of 70 or 100 ms, which "can be off by half" | One sentence, and a link to the journal. |

- **Diary:** "No higher rate was tried on that machine, and run 2's last minute would not have been fresh by itself" (`performance.md:50`); "Two runs failed: one by B276… and one by a mistake of the check itself" (`guarantees.md:90`); "Seen, and not explained" (`known-issues.md`); figures from 0.1 (`clients.md:13, 68`); "Development builds from before 0.2" (`upgrading.md`).
- **Duplication:** the witness is explained in five pages, errors in three tables, and the promises in three pages. Seven pages have a section on speed. `known-issues.md` is titled "Known limits", and lists no issue.
- **Words:** comments coin about 190 terms. Seat, errand, aim, rehearsal, trickle, lapse, footing and bystander are not in the glossary. "Reserve" has four meanings: disk, client memory, a key held by a slow write, and a system key. "Backup" has two.
- **Not true today:** the README's speeds are of "a build shortly before 0.3.0" (`performance.md:14`), and the changelog says that fixes have since cost about 5%. The README says neither. `ARCHITECTURE.md` says that `store` knows nothing of Redis, but it has `SWAPDB`'s and imports' rules. `abreast/src/security.rs:184` says that no request waits for etcd.

**The layout:** about 24 pages and 35,000 words, in folders. Rules that only a maintainer needs go to the top of their module, so that no fact is lost.

| folder | pages |
| --- | --- |
| README | as now, with one plain line for each way to lose data or get a wrong answer, and a link to the other issues |
| `use/` | getting started; clients; data features (scripts, queues, messages, caching, databases, the feed); migrating |
| `operate/` | install and deploy, with zones; configure; secure; monitor; change and upgrade; archive and restore; runbooks |
| `reference/` | contract and guarantees; commands and differences; errors, limits and timeouts; formats; known issues; glossary |
| `design/` | replication; replay; storage and resources; time; recovery and integrity. Each has the idea, the invariant and one example. |
| `develop/` | testing; benchmarking, with all current figures |

### Notes that are really faults under default settings

| the note | what happens | mend |
| --- | --- | --- |
| "have every consumer scan again" after a restore or `accept-loss` (`changes.md:48`, `archives.md:61`) | **A consumer silently misses records.** After a restore, `CHANGES` from a saved position never listed 19 of 60 new keys, nor 20 that had gone, in three runs of three. `accept-loss` was not tried. The contract says "Nothing is skipped silently" (`contract.md:47`). It is not among the known issues. | Let positions jump ahead after either, and answer an old one with nil or `-TRIMMED`. |
| "run nodes with a umask of 077" (`security.md:199`) | **Any local user can read the data and the hash secret,** though the node has a password. Under a umask of 022 the folder gets mode 755, and the log and `node.json` are readable by all, in three runs of three. The systemd unit is safe. | Create the folder with mode 700, as archives are. |
| "let the import reach such a master" (`migrating.md:60`, B668) | A cut-over exits with 0 without the last writes. The README lists it under wrong answers, but it is a loss. | Exit with 1, unless a switch accepts the guess. |
| "you must see to it" that etcd is protected (`security.md:120`) | `deploy/etcd.env`, which the deployment steps copy, serves plain HTTP with no authentication. Whoever reaches it controls the cluster. A node insists on its own two secrets, and says nothing of this. | Ship it with certificates, and need `--insecure` for a plain etcd beyond loopback. |
| "Close only after the last reply" (B614) | The rest of a half-closed pipeline is not run, and gets no error. | Answer that pop with an error, and go on. |
| "Have the hypervisor set it" (`failover.md:94`) | After a pause that both clocks miss, reads can be stale for 2 s. | List it in the README's limits. |
| `keep-log` is 1 GiB | At 400,000 writes a second of 105 bytes, that is ~25 s. A follower's reboot ends its archive, though loudly. | Give the default as a time, bounded by the disk. |

### The journal, and the switches

"Where to start" makes the journal usable, and the decisions have real figures. Beyond that table it is 400,000 words under flat indexes. The index of 131 decisions is alphabetical, and does not say which are in force; only 44 say so in those words. Group it by topic, with a state.
Fifteen "measurements" are lists of leads or of edited tests (16,000 words). Fold them into the bugs that they concern.

The switches are in good order. Those of a node and its commands give the gain, the reason, the time to use them and their entry. The exceptions are `accept-loss --unchecked` (`abreast/src/admin.rs:94`), which is the most dangerous, and `notify-keyspace-events`, which have no such comment. `Strategy::Serial` says that no entry covers it.

## 4. Stubs, empty tests and leftovers

- **No stubs, hard-coded results, `TODO`s or paths of a machine were found.** Tests with no assertion of their own call a judge, in all that were sampled. Three are ignored, each with a reason.
- `cluster/src/service.rs:513` skips its main assertion if the machine has paused.
- `docs/operate/deploying.md:10` recommends Kubernetes for "production" in the row that says "No pod has ever run".
- `finish-upgrade` is documented and tested, but there has never been a format for it to turn on.
