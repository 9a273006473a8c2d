# B92: some slow writes still run under their locks

## How it showed
`tests/bugs/slow_write_under_locks_stalls_reads.py`, also with `lost`: `GET`s of unrelated keys waited about 6 s. It is what remains of [B73](bug-73-slow-lock-holder.md).

## Cause
A slow write on a snapshot is validated by the keys that it names. `DBSIZE`, `KEYS`, `SCAN` and `RANDOMKEY` depend on all keys, and `FLUSHALL` writes them all, so a block that writes and has one of them locks every shard for its run.
A write that loses its reserved run too, to a `FLUSHALL`, a checkpoint or a stalled commit, runs under its locks rather than be refused.

## Fix
None; it is open, and no fix was tried. Any write at all would fail the first kind's validation, so it must hold back all writers, though a reservation of every key would let readers through.

## Test
The script, which is expected to fail.

## Cost
None.

## What remains
All of it. Answers are right, and the stall ends within `--max-cpu-ms`.
