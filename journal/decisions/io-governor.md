# One I/O governor

**Decision, in force: checkpoints, compactions and transfers are paced by one rule. Each goes at its backlog, times the log's rate, over the bytes of log that may arrive before it is due.**

**Problem.** 0.1 had nine mechanisms that throttled the disk, from five estimates of its speed. [Each answered one missed target](background-work.md). A checkpoint had two fixed speeds and a count of threads,
merges slept in a compaction filter, and a transfer switched between its rate and no limit.

All three are work with a deadline that is measured in log: the next checkpoint, a few more, or the end of the room for the log. With the rate in proportion to what is left, work that has fallen behind speeds up by itself,
so the "late" speeds went too. [The governor](../../crates/store/src/governor.rs) has no clock, and its tests run in simulated time.

| in 0.1 | now |
| --- | --- |
| the checkpoint's schedule; the merges' pace; the transfer's pace | the one rule |
| the right of way | a 50 ms pause after a slow sync, in the governor. That it helps has still not been shown side by side |
| a sync after each mebibyte | writeback of each half mebibyte. At first that waited for nothing, [which flooded slow disks](../measurements/saturated-disks.md) |
| long and short steps for merges; gradual deletion | gone with RocksDB |
| the wait for a full set of checkpoints; a backup's rest between syncs | gone since, [after a paired run](admission.md#the-two-slow-disk-throttles) |

The scrub's duty cycle is new, and is not under the governor either.

**Not measured:** the governor alone. It came together with [the new engine](lsm-engine.md). In the ten-minute runs compaction took 0.4 to 1.0 cores on each node once it had begun,
and the disk's writes stayed between 240 and 470 MB/s. Four checkpoints of slack for compaction, and 30 s of patience, are guesses.

A compaction is charged for the lesser of what it passed and the objects that it kept, so one that drops mostly overwritten versions goes faster than its budget. It should be charged for all that it really read.

## The deadlines

Each kind of work tells the governor how much it has left, and how much more log may arrive before it should be done.

| work | should be done before | or within about | rate |
| --- | --- | --- | --- |
| a checkpoint | 85% of the next checkpoint's log has arrived. If it is late, it goes a third faster than the log. | 30 s | at least 16 MiB of log a second |
| the compactions that are due | four more checkpoints have arrived, or [fewer](../../docs/design/storage.md#compaction) | 30 s | at least 16 MiB a second |
| sending a copy for a rebuild | half of the space for the log is used | | as much as does not delay writes, from 1 MiB a second up to `--rebuild-rate` |

A rebuild [finds its rate](../../crates/cluster/src/transfer/pace.rs) by watching how long the log waits to be committed, which shows a shortage of network, disk or cores alike.
It slows down once it has both doubled that wait and added 4 ms to it.

The governor does not hold back work that somebody is waiting for, or a checkpoint once [writers would soon have to wait for it](../../crates/store/src/checkpoint/queue.rs).
Such an urgent checkpoint also keeps a contended shard's lock for as long as it has waited for it, up to 10 ms, so that the writers of one hot key cannot starve it.
Even urgent work [queues only a few writes](../../crates/engine/src/lsm/writeback.rs) at the disk, four times its latency and 0.1 s at most, since the log's syncs wait behind them. Runs that stay in the node's memory are [written past the page cache](../../crates/engine/src/lsm/pool/writing.rs), unless the disk is distant.
