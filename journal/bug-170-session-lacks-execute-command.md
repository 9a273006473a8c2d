# B170: the Python package's `session.execute_command` raised `AttributeError`

A tester gave the lead.

## Cause

A session borrows the methods of redis-py's `CoreCommands`, which calls `execute_command` but does not define it. Only a block had one.

## Fix

A session has one too, which runs a block of one command.

## Test

`test_a_command_can_be_run_by_its_name` in the package's tests, which fails without the fix.
