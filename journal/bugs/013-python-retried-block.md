# B13: a Python block that was executed again wrote nothing

Found by the review of a240445.

## How it showed

After `Unavailable`, a second `block.execute()` returned a `Result` with a position, and nothing had been written
(`tests/bugs/clients/python_retried_block_is_empty.py`).

## Cause

`Block.execute` forgot its commands before it sent them, so the second call ran an empty block.

## Fix

A block keeps its commands until a node has answered that they ran. Simply leaving them in the list would have doubled them
for a caller who fills the same block again on each try, which used to work. So they are kept apart: the same commands, added again,
are sent once, and different ones raise `RuntimeError`, since either sending or dropping the old ones could be wrong.

## Test

`test_a_block_that_failed_can_be_executed_again` and `test_a_block_that_failed_neither_doubles_nor_drops_its_commands`, in
`clients/python/tests`. Both fail without the fix.

## Cost

A block that failed without running can no longer be used for different commands.

## Attack

Read for a block that is sent twice, or dropped, after each kind of error; none was found. Nothing was staged beyond the package's tests, which pass.
