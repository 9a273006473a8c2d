# B326: a group that is followed from Redis 7.0 has a wrong lag for good

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

A group read 1,000 entries while it was followed. Its lag was 0 in Redis, and stayed 1,000 in the cluster.

## Cause

Redis 7.0 passes `XREADGROUP` on only as an `XCLAIM … LASTID` for each entry, and that does not count the entry as read.

## Fix

In an import's block, an `XCLAIM` of one entry that also moves the group to that entry counts it, as a read does. Clients' `XCLAIM` stays as Redis has it.

**Cost.** None is expected. Not measured.

## Test

- `tests/bugs/migration/followed_group_keeps_lag.py`
- `commands::a_group_that_reads_while_it_is_followed_has_the_same_lag`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
