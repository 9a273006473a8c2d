# B384: behind a waiter for many keys, `BLPOP` times out on a list that has jobs

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it shows

One `BLPOP` waited for 4,000 lists, and another database was flushed once a second. Two jobs were pushed to the last list. A second client's `BLPOP` timed out after 5 s, with both still there.

## Cause

A flush makes every queue due. The waiter had a turn for each key, first key first, and each flush sent it back to the first.

## Fix

A flush costs each waiter one turn. [One decision](../decisions/a-turn-for-all-keys.md) has the design.

## What failed or was rejected

Skipping the waiters whose database has not moved. A wipe moves none, and a gap in the log may hide any write.

## Test

`wide_waiter_stalls_queue.py`, and `a_waiter_for_thousands_of_keys_is_served_among_flushes` in `crates/abreast/tests/contract/blocking.rs`. Both fail on 0.3.0.

## Cost

That of the decision.
