# B522: a script's long status is cut short, and other differences that the manual does not list

Found by a tester of commands and scripts.

## How it showed

| script | here, and on 0.3.0 | cause |
| --- | --- | --- |
| a status or an error of over 64 KiB | silently cut short | a fixed limit, for copies that the budget did not count |
| `LASTSAVE`, `SLOWLOG`, `MEMORY STATS` | refused | every report was barred from scripts |
| `cmsgpack.unpack_limit` or `coroutine.resume` with 5,000 values | stack overflow | each copied its values |
| 150 nested coroutines | C stack overflow | `resume` wrapped Lua's own, and so counted twice |
| `cmsgpack.unpack` from 2^63 | positive, where Redis's is negative | it was read as unsigned |

## Fix

The budget is asked for those copies. Reports are allowed where Redis 7.0 allows them. Values are moved, and `resume` calls `lua_resume` itself.

## Test

`tests/bugs/scripts/lua_unlisted_differences.py`, which the tester saw fail, and three more of the cases that are compared with Redis.

## On the way

`SLOWLOG RESET` stays refused, since a script may run twice. The manual lists that, and the small differences that the tester saw once.

## Cost

None.
