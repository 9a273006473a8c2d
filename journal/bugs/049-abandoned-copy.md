# B49: half a copy from a primary that hung blocked the next

Found by the review of a240445.

## How it showed

In `tests/bugs/disk_space/abandoned_copy_blocks_the_next.py` a primary is frozen while it sends a copy, and is replaced. What had arrived stayed in `scratch/`, so the new primary's copy was refused for want of room.

## Cause

The state machine gave the stream up, but the task that read it ended only with its connection, which a frozen sender does not close.

## Fix

The task asks ten times a second whether its stream is still wanted, and ends if it is not, which deletes its files. It needs no time limit of its own, since the state machine has one.

## Test

`room::half_a_copy_is_deleted_once_its_sender_is_replaced` holds up the link in the middle of a copy, and stops the primary. It fails without the fix.

## Cost

None is known; not measured.

## Attack
Its script passes, and so does its test. No other way in was staged.
