# B223: with right clocks, the loss of a backup has deadlines refused for seconds

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). A backup no longer copies the primary's clock, so late messages give it no lag to bring to an election. The rest of this page describes the clock that they replaced.

Found by a tester who attacked the fix for [B213](213-slow-backup-lets-fast-clock-lead.md), which widened it.

## How it shows

All that a node receives takes 0.33 s, and it becomes the primary. When a backup later dies, commands that set a deadline are refused for 4.2 s, 2 times in 2. That breaks P114. Nothing is lost, and no key ends early.
Before that fix it took a backup that was already down at the election, and lasted 2.7 s.

## Cause

With two peers the median clock is a late reading, so the cluster's clock keeps its lag. With one peer the range ends at the node's own clock. It then counts as lagging, and slews the difference off at 5% (`settle` in `clock/agreement.rs`).

## A fix that was undone

The refusal protects nothing, as the allowance in a deadline covers that lag already. So in the attempt the clock did not count as lagging if all of this held:

- No peer's reading was over 0.1 s ahead of it.
- Each peer's round trip explained the lag.
- The allowance of at most 0.5 s covered it.

Only the refusal changed, and not how the clock steps or slews. This bug's script passed, and so did a schedule that was written for it.

A tester then merged it with the attempt at [B224](224-two-distant-nodes-refuse-deadlines.md) and the fix of [B205](205-unseen-pause-ends-keys-early.md).
The script of [B189](189-successor-refuses-deadlines.md) failed in 4 runs of 5, where it held in 5 of 5 with B205's fix alone. Both attempts were left out.
They were not tried against that script singly, or without B205's fix, so it is not known which of them was at fault, or why. This one may be sound.

B213's fix stays, because keys that end early are worse.

## Test

`tests/bugs/clock/lost_backup_refuses_deadlines.py` is expected to fail.
