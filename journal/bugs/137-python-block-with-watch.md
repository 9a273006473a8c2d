# B137: the Python package said that none of a block had run, though it had

Found by a tester, in the attack on [B106](106-python-package-two-promises.md).

## How it showed

A block that was given `WATCH` or `MULTI` through `execute_command` ran, and raised `ExecAbortError`.

## Cause

A node refuses those two inside a block without spoiling it, as Redis does. The package took any error before `EXEC` for a refusal of the whole.

## Fix

A block takes no command that a node would run at once. `execute_command` raises `DataError`, and sends nothing.

## Test

`tests/bugs/clients/python_package_small_promises.py nested`, which fails without the fix.

## Attack

Every command's name was tried in a block, and some other spellings. Two kinds got past the check: `"WATCH k"` as one argument, which redis-py splits, and `AT 0 0 EXEC`.
With `"DISCARD "`, half of the block ran. The check now finds the name as a node would, and the script has both kinds. None of the 177 cases is wrong since.

Of twelve more spellings one got past: `EXEC` as a `bytearray` after `AT`. The whole block ran, and was reported as aborted. Buffers are now read as bytes, and the script has such a case.

A third attack found four more: `AT` as a `bytearray`, `EXEC` as a member of an enum, and a space that only `str.split` knows.
The check no longer looks inside `AT`. It refuses every `AT`, as a node would, and splits the first argument as bytes, as redis-py does. The script has those cases.

A fourth tried 1,288 cases, and none got past the check. What it found about names that are buffers is under [B170](170-session-lacks-execute-command.md).
