# B65: slow reads got large writes refused

Found by the review of a240445.

## How it showed

`tests/bugs/memory/reader_starves_large_writes.py`: 64 reads of 30 s each held the budget, and another user's `SET` of 8 MB was refused after 30 s.

## Cause

A running request never gave way. The same reads can also take every thread for slow requests.

## Fix

Once somebody has waited 5 s for memory or a thread (a read: 10 s for a thread), a read gets 0.5 s of CPU time, and then `-TRYAGAIN`. Each read
that is ended halves the time of the next, down to 25 ms (`budget/src/crowding.rs`). Whether the reader has hung up makes no difference.
Ending every read that is in the queue was not done: it would refuse a crowd of ordinary large `GET`s.

## Test

`slow_reads_give_way_to_a_large_write` in `crates/abreast/tests/contract/answers.rs`, which fails without the fix, and the unit test in `crowding.rs`.

## Cost

On a node that is so crowded, reads of over 0.5 s that used to be answered late are now refused. So are shorter ones, for 5 s after that. Speed was not measured.

## What remains

Many reads of just under 0.5 s are served in order, so a write waits for them all. Slow writes do not give way.

## Attack

Read, and its script and test were run again. Only jobs that do not write can be ended, so its `-TRYAGAIN` is true. No second scene was staged.
