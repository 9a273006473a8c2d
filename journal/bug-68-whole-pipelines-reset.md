# B68: whole pipelines were reset as idle

## How it showed

`tests/bugs/whole_pipelines_are_reset.py`: of 32 clients that each sent 10 MB before reading, some were reset with thousands of `INCR`s applied.

## Cause

Unread replies counted against a client while its next request waited for the node, though the node had stopped reading, so it could not finish sending.

## Fix

That time is not idleness (`Session::kept`). A connection that waits for room to read ahead runs nothing meanwhile, and keeps its place. During its turn
it may have 4 MiB of replies waiting, whatever its share. If such a client is evicted all the same, its input is dropped and it gets its replies and then an
error. It is reset only if it does not read those either. B67 has the rest.

## Test

`many_whole_pipelines_of_any_shape_only_wait` in `crates/abreast/tests/contract/answers.rs`: 40 clients with random pipelines. It fails without the fix.

## Cost

Pipelines that outgrow the shared pool run one at a time. The script takes about 40 s on a busy machine.

## What remains

A pipeline whose turn keeps another client waiting for 20 s is cut short: it gets its replies so far, and `-TRYAGAIN`.
