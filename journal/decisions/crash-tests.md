# A disk that tests can crash

**Decision, in force: all durable file I/O except RocksDB's goes through a VFS trait. Tests run the shipped code on a simulated disk, crash it at every operation and again during recovery, and a script shows that each sync is missed when it is taken out.**

**Problem.** With the log's `sync_data` replaced by `Ok(())`, all 340 tests passed. Real power losses would not have shown it either, since the log uses direct I/O.

| option | verdict |
| --- | --- |
| A FUSE or device-mapper disk that drops writes, such as LazyFS or `dm-log-writes` | Not tried. It would cover RocksDB, but needs mounts that `make test` cannot count on, and a process for each crash. |
| Record system calls and replay subsets of them, as ALICE does | Not tried. It cannot inject an error and see what the code does next. |
| A trait, as in SQLite, RocksDB's `FaultInjectionTestFS` and FoundationDB | Chosen. About 850,000 recoveries take under half a minute on a shared machine. It costs one dynamic call for each system call. |

**The disk is harsher than ext4.** It keeps no order between changes to different names, may fill a whole 4 KiB block with garbage when an unsynced write
touches it, and drops data when a sync fails. A move between folders is durable once the new folder is synced, which is what PostgreSQL's `durable_rename` relies on.

**A kill is a restart of its own,** after which unsynced work is visible and still not durable. Recovery's own syncs can be missed only that way: kill, recover, lose power.

**Two ways to reach every operation.** A workload on one thread is run again for each operation, which lets errors and a full disk strike too. Whole nodes have threads
and sockets, so they run once, and their disks are copied before each change. Both feed one driver for recovery.
Closing a real `Store` waits for a thread that polls every 10 ms, which is too slow for this. So `Recovery` takes a function that opens the store, and tests open only the engine.

**The trait** has no cursor, so threads can share a file. It has no non-blocking read yet, since nothing would call one. An engine that wants `RWF_NOWAIT` or io_uring
can add a method to `File` that gives the descriptor, with none on the simulated disk, where it then takes its fallback of blocking reads.

## What it found

The log and the coordinator passed at once. The data folder did not:

| bug | mended by |
| --- | --- |
| A process was killed between setting unowned data aside and syncing that. The next one wrote `node.json`. A power loss then brought the data back, as the node's own. | A start syncs `kept/` and the data folder before it looks at them. |
| In the same way, a new node could lose `node.json` and keep its empty `log/`, and so report a loss. | The same. |
| Setting a store or log aside twice in one millisecond failed the start, since the name held only the time. | The name has a random part. |

The first two need a file system that reorders changes to names, and have not been seen on a real one. By reading, during the conversion: `Path::exists` took a
failing disk for an absent file, and only two levels of a new folder's path were synced.

With 40 seeds for each test, 13.5 million recoveries passed.

## Mutation

The script tells the simulated disk to ignore the sync that is called from one line, found by `#[track_caller]`. Editing the source would have meant a build for each.

| sync that no test missed | outcome |
| --- | --- |
| After the log deletes a segment, and after a reset removes the first | The test was too weak. Four seeds of random steps had not shown the second, and the first needs 24 spare files. Now each seed shuffles a list with every kind of step, and another test supplies the spares. |
| Of the data folder, after the last rename of a swap | A start would finish the swap again, so no answer depends on it. It stays as slack, with a test of its own. |
| Of the data folder, after an empty `store/` is made | RocksDB needs it, and the in-memory engine hid that by syncing its own folder's name. It is now `ensure_dir`'s sync, which is tested. |
| Of a transfer's folder, after each round | Removed. Writing the lineage syncs that folder before the copy is installed. |

The sync of the old folder after a move to `kept/` was removed too, as the rules above make it needless. [What stays untested](../../docs/develop/testing.md#crash-tests).

## What each test runs

| what runs | test |
| --- | --- |
| the log: appends, cuts, trims and resets, in a seeded order | [`log/tests/log/crash.rs`](../../crates/log/tests/log/crash.rs) |
| the engine: checkpoints, compactions, reused extents, a wipe and an export; and each byte of each file flipped | [`engine/tests/engine/faults.rs`](../../crates/engine/tests/engine/faults.rs), [`damage.rs`](../../crates/engine/tests/engine/damage.rs) |
| the engine against a plain map, over long histories with paused merges (faults at random operations) | [`engine/tests/engine/history`](../../crates/engine/tests/engine/history/mod.rs) |
| the data folder and recovery: data with no owner, swaps of stores, verdicts and losses | [`crash_tests/folder.rs`](../../crates/cluster/src/crash_tests/folder.rs) |
| following the log into an archive, and resuming | [`crash_tests/archived_log.rs`](../../crates/cluster/src/crash_tests/archived_log.rs) |
| saving an archive, and restoring from it | [`crash_tests/archive.rs`](../../crates/cluster/src/crash_tests/archive.rs) |
| three whole nodes, with checkpoints, trims and two transfers (crashes only, and not seeded) | [`crash_tests/nodes.rs`](../../crates/cluster/src/crash_tests/nodes.rs) |
| the `file://` coordinator | [`coordinator/src/file.rs`](../../crates/coordinator/src/file.rs) |
