# B294: a call ran the old library on data that the same transaction had replaced

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it showed

A block replaced a library and changed a key, at position N. An `FCALL` at N+1 ran the old code on the new value, and wrote the result. It took 5 bad calls within 40 to 88 deployments.

## Cause

`find_function` peeked at the table, and nothing checked that at the commit. An undeclared key is locked only when the function reaches it, so the block could commit in between. Two calls in one block could run two versions likewise.

## Fix

A peek is pinned, and validated as the transaction takes its position. See [Scripts as data](../decisions/scripts-as-data.md).

## Test

`tests/bugs/scripting/old_function_sees_new_data.py`, and `no_call_runs_a_library_on_data_that_came_with_its_successor`, which has a slow function too, in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## On the way

Validation alone would refuse a slow function for as long as deployments come faster than it runs. So after one lost run it reserves the table.

## Cost

A call that is overtaken runs again. A deployment may wait for a slow call's second run.
