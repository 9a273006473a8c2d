# B92: some slow writes still ran under their locks

Found by a review of the fix for B73.

## How it showed
`tests/bugs/requests/slow_write_under_locks_stalls_reads.py`, also with `lost`: `GET`s of unrelated keys waited about 6 s. It is what remained of [B73](073-slow-lock-holder.md).

## Cause
A slow write on a snapshot is validated by the keys that it names. `DBSIZE`, `KEYS`, `SCAN` and `RANDOMKEY` depend on all keys, and `FLUSHALL` writes them all, so a block that wrote and had one of them locked every shard for its run.
A write that lost its reserved run too, to a `FLUSHALL`, a checkpoint or a stalled commit, ran under its locks rather than be refused.

## Fix
No slow write runs a command under a lock any more. Its first run is on a snapshot, as before, and every later one has a reservation, which is now binding (`store/txn/reservations.rs`):
- Every commit looks at the reservations with its shards locked, and a wipe gives way to any of them. A new reservation takes each of its shards' locks once, so that writers which looked too early have been installed.
- Its keys then cannot change, so the run reads their newest versions, committed or not. It needs no snapshot, no validation and no wait for a commit, and no checkpoint overtakes it.
  It stops at its next read once the node is deposed, since replay heeds no reservation. What it lists is not memoized, since that may be rolled back.
- Reservations that overlap are granted in order, so a wide one does not starve.

A block with `FLUSHALL` is validated by the keys that it names, and locks all shards only to commit. So does one with `DBSIZE`, whose replies are left blank and filled in from the totals under those locks.
One that lists keys reserves every key, which lets readers through.

A write that has backed off gets a thread once slow requests have overtaken it. Slow reads no longer count towards that, or writers behind one reservation would take all the threads from them.

## Test
In `server/src/execute/slow/tests.rs`, from `a_write_that_has_lost_a_run_takes_no_lock_and_waits_for_no_commit` on; `a_slow_block_counts_the_keys_that_others_add_while_it_runs` in `abreast/tests/contract/work.rs`;
and `tests/bugs/requests/slow_write_among_others.py`, in which others' requests waited 3.5 to 7 s before, and 0.1 s now. The model check of [B73's second review](073-slow-lock-holder.md#attack) passed again.

## Cost
`FLUSHALL` waits for a reserved run, and reservations that are asked for meanwhile wait behind it. A short write that loses its first run now reserves its keys, where it locked them. Every write reads one flag twice. Speed was not measured.

## What remains
- A block that writes and also lists keys keeps all other writers waiting for one run. What it lists has to be true at its position, and any write could change that.
- Validating, encoding and installing a large record are done under its locks. On a busy machine, `MSET` of 400,000 keys kept unrelated requests waiting for 0.4 s, and `DEL` of as many expiring ones for 0.8 s. That is [B119](119-large-commit-holds-its-locks.md).

## Attack

A tester read the change, and then ran three real nodes of 64 MiB with five clients of slow blocks, four of quick ones and two readers, on fifteen shared keys and hashes.
The blocks had `DBSIZE`, `KEYS`, `FLUSHALL`, `COPY` and keys that expire, beside large writes that force checkpoints. Every reply was compared with a serial model in the order of positions,
up to the first write of a round whose outcome was unknown. After each round the nodes were compared with each other, and each client's count with its acknowledged writes.
In ten runs, eight of them with switchovers, kills or pauses, about 147,000 replies were compared. None was wrong, nothing was lost, no node differed, and no request took over 4 s.

Writers that have waited for a reservation might have kept each other on the slow path for good. They do not: 100 and 1,500 clients of one key had their old rate within two seconds of three slow writes.
Blocks with `WATCH`, and lists and sorted sets, were not in the model.
