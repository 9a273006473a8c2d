# B278: in a block, `EVALSHA` ran a script that only a later `EVAL` sent

Found by a tester, in the review of 0.3.0.

## How it showed

`MULTI, EVALSHA s, EVAL s, EXEC` ran the script twice, where Redis answers the first with `NOSCRIPT`.

## Cause

The block starts as a read, and again as a write. Its first attempt had cached the script.

## Fix

The cache is changed only by the attempt that succeeds. See [Scripts as data](../decisions/scripts-as-data.md).

## Test

`tests/bugs/scripting/restarted_block_changes_script_cache.py`, and `a_block_that_starts_again_or_is_refused_has_not_changed_the_cache` in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## Cost

A new script that writes is compiled twice.
