# B664: a cut-over exits with 0 from a lagging replica that gets no write for a second

**Found by:** A reader of the fixes of B654 and B655 left it as leads, which a fixer reproduced.

## How it showed

The master could not be asked, and its last 100 writes were missing. They were queued behind seconds of `PUBLISH`, or behind a stall that followed some messages, or behind a large value on a replica that tells no `slave_read_repl_offset`.

## Cause

Any movement of the offset, and then a second without a write, was taken for the end. That does not show that the master's queue is empty.

## Fix

A link with a queue either stalls or delivers full packets. So the cut-over waits for whole commands of at most 1 KiB, with no bulk in the second before them, and no bulk or write in the second after.
A replica that does not tell how much it has read needs a second such delivery. To count every `PUBLISH` but Sentinels' as a write was rejected: it misses the stall, and refuses any application that still publishes.

**Cost.** Only if the master cannot be asked. The cut-over takes 2 to 12 s by Redis's default, and 10 s more without `slave_read_repl_offset`. It fails while messages keep coming over 1 KiB at a time. [B668](668-delayed-link-looks-prompt.md) is left.

## Test

`tests/bugs/migration/lagging_replica_looks_idle.py` with `messages`, `stall` and `redis6`, each seen to fail without the fix. The last hides that field of a Redis 7. With `pings`, a master that pings every second allows the cut-over, as it did before. The rule has unit tests in `source/lull.rs`.
