# B148: the log of a node with no store can crowd out its copy

Found by an attack on the fix for [B102](bug-102-no-store-no-writes.md), which caused it. **Open.**

## How it showed
One of three nodes was down. Another had lost its store, and saved the writes while its copy came, until its disk was nearly full. Then it was restarted.
The next copy, of 633 MiB, did not fit beside 504 MiB of log on a disk of 1,278. It showed in 3 runs of 3. Without the restart the copy arrived, in 2 of 2.
In a longer run, writes went on until the log had filled the disk, and then stopped until the third node came back. The node still had no store after that.
No write is lost, and `status` says what is lacking.

## Cause
Only the room for the copy that is on its way is claimed. The log may take the rest, and the data may grow by as much, so a copy that starts afresh needs more than was claimed.
That log cannot be trimmed. Before B102's fix the writes waited, so the data did not grow.

## Fix
None was tried. The claim would have to grow with the primary's store, and hold between copies. That refuses writes sooner, also where no copy is interrupted.
B102's fix was kept: without it writes stop for the whole of every such copy, and this also takes a tight disk and an interruption.

## Test
`tests/bugs/storeless_log_crowds_out_copy.py`, which is expected to fail.

## Cost
None, since nothing was changed.
