# B459: the role goes round if every clock steps forward every 0.4 s

Found by a tester of the fixes for B351 and B352. It came with [their rule](../decisions/lapsed-leaders.md), and was never released.

## How it showed

Three idle nodes had the same steps in their time of day. The primary changed four times in 40 s, though each was answering every request.

## Cause

No lease lasted 0.5 s, so the leader had lapsed. But steps that are over 0.3 s apart did not count as a clock that keeps jumping, so a backup with the same clock took itself for better.

## Fix

Any step begins a candidate's 2 s anew.

## Test

`shared_clock_steps_rotate_role.py`, and `the_role_stays_if_every_clock_steps_too_often_for_a_lease_to_last` in the simulator, which failed before the fix.

## Cost

A node whose clock steps more often than every 2.3 s replaces no lapsed leader.
