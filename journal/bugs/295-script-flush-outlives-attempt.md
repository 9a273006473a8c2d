# B295: `SCRIPT FLUSH` took effect in an attempt that was thrown away

Found by a tester of isolation, in the review of 0.3.0.

## How it showed

`EVALSHA` before `SCRIPT FLUSH` in one block got `NOSCRIPT`. A block that a backup refused had emptied its cache.

## Cause

The command cleared the cache as it ran, and the block then started again or was refused.

## Fix

The clearing is part of the job's effect, and until then hides the cache only from the block's later commands. See [Scripts as data](../decisions/scripts-as-data.md).

## Test

`tests/bugs/scripting/script_flush_outlives_attempt.py`, and `a_block_that_starts_again_or_is_refused_has_not_changed_the_cache` in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## On the way

The first version also dropped the backups' copies at the primary's flush. This script still failed on it, since it relies on the documented opposite.

## Cost

None.
