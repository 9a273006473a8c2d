# B390: a dead member is no trouble

Found by a tester of the operator's tools, in the review of 0.3.0.

## How it showed

With one node of three dead, `status` had no `Trouble:` line. So a rolling upgrade went ahead, and stopped writes.

## Cause

There was no such trouble while a primary served.

## Fix

Each member that does not answer has a line, unless the election already waits for named nodes. One that has never started has it too, which shows a mistyped name or address in `member add`.

## Test

`status_silent_about_dead_member.py`, and `a_member_on_the_wrong_coordinator_is_trouble` in the simulator.

## Cost

`AbreastTrouble` pages once a member has been away for two minutes.
