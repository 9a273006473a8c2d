# B331: one library that uses `server` makes Redis refuse a whole export

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

The export exited with 0, and neither Redis 7.0 nor 8.8 started on the file.

## Cause

Abreast and Valkey also call Lua's `redis` by the name `server`. Redis does not, and takes a library that fails to load for a bad file.

## Fix

In a file, a library that has that variable gets a prologue which declares it. An import removes the prologue.

| rejected | why |
| --- | --- |
| `local server = redis` | That keeps the table for loading, which has no `call`. The file would load, and every function would fail. So the prologue wraps each function, and looks the name up again. |
| Rename the variable | It needs the scopes, since a local may have that name. |
| Name the library and exit with 1 | The contract promises a file that Redis 7.0 loads. |

**Cost.** In Redis, `FUNCTION LIST WITHCODE` shows the prologue.

## Test

- `tests/bugs/migration/exported_library_stops_redis.py`
- `export::a_library_that_says_server_runs_in_redis_and_comes_back_as_it_was`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
