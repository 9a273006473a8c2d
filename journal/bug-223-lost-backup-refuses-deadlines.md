# B223: with right clocks, the loss of a backup has deadlines refused for seconds (open)

Found by a tester who attacked the fix for [B213](bug-213-slow-backup-lets-fast-clock-lead.md), which widened it.

## How it shows

All that a node receives takes 0.33 s, and it becomes the primary. When a backup later dies, commands that set a deadline are refused for 4.2 s, 2 times in 2. That breaks P114. Nothing is lost, and no key ends early.
Before that fix it took a backup that was already down at the election, and lasted 2.7 s.

## Cause

With two peers the median clock is a late reading, so the cluster's clock keeps its lag. With one peer the range ends at the node's own clock. It then counts as lagging, and slews the difference off at 5% (`settle` in `clock/agreement.rs`).

## Fix

None was tried, since no time was left to attack another change to the clock. B213's fix stays, because keys that end early are worse.
The refusal protects nothing, as the allowance in a deadline covers that lag already. So the clock could count as lagging only beyond what the peer's round trip explains.

## Test

`tests/bugs/lost_backup_refuses_deadlines.py` is expected to fail.
