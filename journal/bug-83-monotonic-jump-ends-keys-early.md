# B83: a jump of the primary's monotonic clock ends keys early (open)

## How it showed

`tests/bugs/monotonic_jump_ends_keys_early.py`: the primary's `CLOCK_BOOTTIME` jumped ahead by 0.42 s, and a lock of 1 s lasted 0.61 s, in three runs of three.

## Cause

The cluster clock believes a stride of up to 0.5 s (`MAX_STRIDE`), which it cannot tell from a stall. Before [B15](bug-15-lock-ends-early.md) it believed 1 s.

## Fix

None was tried. A lower limit alone would leave the clock lagging after a real stall, while the lease still holds, and deadlines set then would end early instead.
Requests would also have to wait for a peer's reading after every such stride, as they do after [a pause](bug-16-paused-machine.md).
