# B308: writes that read an absent key send no `keymiss`

Found by a tester of commands, in the review of 0.3.0.

## How it shows

With `notify-keyspace-events Em`, `GETEX`, `GETDEL`, `GETSET`, `SET … GET`, `COPY` and `SUNIONSTORE` of an absent key sent nothing. Redis 7.0 sends a `keymiss` for each.

## Cause

Misses were looked for after the handler, and only for commands that cannot write. No test compared them with Redis's.

## Fix

They are looked for before the handler, among the keys that the command reads for their values. `SORT`'s `BY` and `GET` note theirs, and so does a command that fails because its key is absent, such as `XINFO`. `OBJECT` and `MEMORY USAGE` send none, as in Redis.

## What failed or was rejected

Matching Redis for requests that are refused for their arguments or a key's type. It depends on where each of its handlers stops. They send none here, and the manual says so.
An `XREADGROUP` whose first stream lacks the group also tells of an absent second stream, which Redis never reaches.

## Test

`keymiss_missing_for_writes.py`, which fails on 0.3.0. `commands_tell_of_the_same_misses` in `crates/commands/tests/commands/against_redis.rs` compares the missed keys of random requests with Redis's. It showed that the first list, which was written from memory, lacked `XACK`, `XCLAIM` and `XAUTOCLAIM`.

## Cost

With that setting, those writes read their sources' headers twice. Not measured.
