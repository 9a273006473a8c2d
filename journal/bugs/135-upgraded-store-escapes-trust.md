# B135: a wrong store that `a240445` wrote last escaped `trust`

Found by a tester of the operator's tools, in the mends of [B22](022-condemned-node-returns.md) and [B124](124-removed-node-escapes-trust.md).

## How it showed

A node with a wrong value was stopped, and the others were upgraded. It was removed, `trust` named another, and it was added again with its folder and the new build. It served the wrong value, with no trouble in `status`.
If it had taken a checkpoint with the new build first, it was compared and rebuilt.

## Cause

A ruling is not about an empty store, and a store counted as empty if it had no digest of a checkpoint. Those of `a240445` keep none.

## Fix

It goes by the position at which the store was opened, too.

## Test

`a_store_whose_checkpoint_has_no_digest_is_passed_over_like_any_other` in `cluster/src/digests/tests.rs`. The scene above needs the old build, so it was run by hand: it showed before the fix, and not after.

## Cost

None.

## Attack

Nothing was found by reading: a copy brings its source's ruling, and a store at position 0 holds nothing wrong. The scene with the old build was not run again.
In 29 random rounds of `trust` among restarts, pauses and switchovers, all on the new build, a wrong value was served once. There `verify` had never run, so nothing had shown the fault.
