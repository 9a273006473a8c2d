# B18: `WAIT` and `WAITAOF` answered 1 at once

Found by the review of a240445.

## How it showed

`WAIT 3 0` returned 1 while two backups were stopped, and `WAIT 3 2000` returned 1 while all three had the write
(`tests/bugs/requests/wait_answers_one_at_once.py`).

## Cause

Both gave a constant, since every acknowledged write is on one backup.

## Fix

A connection remembers the position of its last write, and both commands count the backups that are in touch and have it
(`crates/server/src/commands/wait.rs`). They wait until there are enough, the time is up, or the primary steps down; in a block they do not wait.
`WAITAOF` goes by what the backups have confirmed as durable. `WAIT` goes by what they report as readable, since with Redis a
replica that is counted shows the write. The one backup that saved a write always counts, so `WAIT 1` is as quick as before.

## Test

`wait_counts_the_backups_that_have_the_writes_and_waits_for_more`, in `crates/abreast/tests/contract/positions.rs`. It fails without the fix.

## Cost

`WAIT` for two or more takes up to a heartbeat, 50 ms. A connection that waits looks again every 1 to 20 ms. Not measured.

## What remains

An answer of 1 says that a backup has saved the write, and not that its readers see it yet. A timeout of 0 ends after a day.
A backup answers at once, where a replica of Redis refuses.

## Attack

On four nodes: after each of 60 `WAIT 3 0`, every backup showed the write. With two backups stopped, both commands answered 1, 40 times of 40.
During a rebuild the count fell to 2 for exactly as long as that node refused reads. A handover ended a `WAIT 3 0` with the 2 that had the write.

The fix broke the fuzzer, which sent `WAIT 13864 0` and waited for the reply (seed 1, rounds 20 and 147, without `--short-pipelines`). Redis would not answer either.
The fuzzer now gives a wait for more backups than there are a timeout of 1 ms. It draws the same random numbers as before.
