# B81: the compaction debt wrapped when a transfer began

Found as a lead of the review of a240445.

## How it showed

A subtraction in `Job::claim` underflowed once, in a build with overflow checks. In a release build the debt became a number near 2^64 until the next planning, which tells the governor to let compactions go flat out.

## Cause

The best compaction and the sum of all that are due are planned one after the other. A transfer that guards the runs in between takes the best one out of the sum.

## Fix

The subtraction stops at zero. The figure is only an estimate, and the next planning replaces it.

## Test

`the_debt_does_not_wrap_when_a_transfer_begins_between_two_plannings` in `engine/tests/engine/space.rs` plans 3,000 times while another thread takes and drops guards. It failed without the fix.

## Cost

None.

## Attack

An independent review read the other sums of the debt and of a compaction's output. Each subtracts only what the same job has added. Nothing was staged, and nothing was changed.
