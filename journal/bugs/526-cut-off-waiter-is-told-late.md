# B526: a waiter on a node that was cut off was told after 7 s, and not 5

Found by the scene `waiters_on_lost_nodes`, before 0.3.0. The manual was then changed to 7 s and the scene to 10, which the review of 0.3.0 objected to.

## How it showed

`XREAD BLOCK 0` on a backup ended 6.9 s after the cut.

## Cause

The 5 s counted from when the node stopped serving, which a backup does 2 s after a cut, and a primary half a second after.

## Fix

The wait ends when the node has refused reads for 2.8 s. Both roles begin to refuse within 1.95 s of a cut, and the node looks ten times a second.

## Test

`tests/bugs/queues/cut_off_waiter_is_told_late.py`, which failed without the fix, and the scene with a limit of 5 s.

## Cost

A backup's waiters are sent away by a cut or a lag of 5 to 7 s, which they used to outlast.
