# B716: the base of an append-only folder was imported as if it were all the data

Found by a tester of other servers' files.

## How it showed

A Redis 7 with `appendonly yes` and no snapshots has one RDB file, `appendonly.aof.N.base.rdb`. Its import exited with 0, without the writes since the last rewrite.

## Cause

The import knew an append-only file only by commands after the snapshot's end. Since 7.0 those are in other files.

## Fix

A file is refused before anything is written if it says `aof-base` or `aof-preamble`, if bytes follow its end, or if its name ends in `.base.rdb`. The name is a precaution against a server that reuses an ordinary snapshot as its base. `--snapshot-only` copies the snapshot anyway.

To apply the logged commands was rejected. It needs the folder's manifest and Redis's rule for a torn last command, and Redis itself does that with one start.

## Test

`the_start_of_an_append_only_log_is_refused_unless_it_is_all_that_is_wanted`, with a real Redis's base.
