# B266: an import cannot follow a source that runs `FLUSHDB` very often

## How it shows

The fault test `follow::a_busy_source…` first had `SELECT #;FLUSHDB;SELECT 0` among its random `SHAPES`. The import never caught up, and the shape was
replaced by a burst of 50 before each fault. That hid this bug, and [was against our rule](../decisions/strict-tests.md).

`77ab411b` then made `FLUSHDB` several times quicker. That was not enough: with the shape put back, none of four runs ended within 100 s.
They shared eight busy cores.

One pipeline writes and flushes a database 1,200 to 1,900 times a second, and writes and deletes a key 59,000 to 128,000 times.
Those are three runs of the script below, on two nodes of the `quick` profile and a busy machine.

## Fix

`FLUSHDB` and `SWAPDB` [no longer lock every shard](../decisions/databases.md#moving-a-database). The shape is back in the fault test.

## Test

`tests/bugs/requests/frequent_flushdb_is_slow.py`.
