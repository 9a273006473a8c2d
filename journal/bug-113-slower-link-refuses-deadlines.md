# B113: a link that slows has deadlines refused for seconds

Found by a tester of the core. The mend of [B83](bug-83-monotonic-jump-ends-keys-early.md) caused it, and stays, since keys that end early are worse. **Open.**

## How it showed

What was sent to the primary began to take 0.35 s. `SET … EX` waited for 3 s, and was then refused until about 4.5 s, as if the clocks disagreed.

## Cause

The peers seem to have counted 0.35 s less than the primary. That time is unproven, and wears off only at 5%.

## What was tried

A jump lengthens one round trip, and a slower link all of them. So 9efa409 counted time as proven as far as the least round trip of half a second had grown. That passed the script, and B83's tests at the second try.

But a jump while the way *out* slows gives the very same stamps and echoes, and so ended keys early: [B141](bug-141-slow-way-out-hides-jump.md). 252774e narrowed that, and could not close it. A wrong answer is worse than a refusal, so both were undone.

The node's own wall clock cannot tell the two apart either, since a real jump moves both clocks.

## Test

`tests/bugs/slower_link_refuses_deadlines.py`, which is expected to fail.

## Cost

None, since it is open.
