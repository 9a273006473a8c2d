# B170: the Python package's `session.execute_command` raised `AttributeError`

A tester gave the lead.

## Cause

A session borrows the methods of redis-py's `CoreCommands`, which calls `execute_command` but does not define it. Only a block had one.

## Fix

A session has one too, which runs a block of one command.

## Test

`test_a_command_can_be_run_by_its_name` in the package's tests, which fails without the fix.

## Attack

A tester tried 1,288 cases, each alone and in a block, and the fix held. But a name that was a `bytearray` or a `memoryview` raised `TypeError` or `AttributeError`, even after its block had run.
Such a name is now copied to `bytes` when it is added. `test_a_name_may_be_any_buffer` fails without that.

A tester attacked the second mend with 34 odd names, which were all handled rightly, and found [B197](197-python-on-primary-writes-twice.md) beside it.
