# B422: a plain `INFO` in a slow script holds up every write

Found by a tester of the fixes to transactions and time.

## How it shows

A script reads the version from `INFO`, works for 3 s and writes. An unrelated `SET` waits 3.6 s, against 0.01 s on 0.3.0.

## Cause

The fix for [B287](287-info-keyspace-is-no-read.md) counted exactly for any `INFO` with the keyspace, which made the script depend on every key. It was never released.

## Fix

Only an `INFO` that names the section does that. For any other, a transaction adds its own changes to the latest counts, and depends on nothing. A snapshot still counts exactly.
Putting the counts off until the commit, as for `DBSIZE`, was rejected: a script reads its reply at once.

## Test

`info_in_slow_write_stops_all_writes.py`.

## Cost

A plain `INFO` in a transaction that writes can differ from its `DBSIZE`, by other clients' writes.
