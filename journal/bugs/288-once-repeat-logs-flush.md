# B288: a repeat under `ONCE` is logged as a second flush

Found by a tester of the operator's tools, in the review of 0.3.0.

## How it shows

A repeat of `ONCE ann 1 FLUSHALL` deletes nothing, but leaves a second line in the node's log. Operators go by those lines when they choose a point to restore.

## Cause

The session logged any such command whose reply was no error.

## Fix

[A request is judged by what it does](../decisions/what-a-request-does.md): the attempt notes that it was a repeat, among the notes of what it ran. `INFO commandstats` and `MONITOR` still show the request, as the manual says.

## Test

`once_repeat_logs_flush.py`, and `a_repeat_of_a_flush_leaves_no_line_in_the_log` in the contract's tests.

## Cost

None.
