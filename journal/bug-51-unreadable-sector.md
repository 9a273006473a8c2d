# B51: an unreadable sector gave a crash loop

## How it showed

With one sector of a backup's store giving `EIO`, the node exited at every `verify`, and started again on the same store (`tests/bugs/unreadable_sector_crash_loop.py`).

## Cause

Only a wrong checksum counted as damage.

## Fix

A real file's read now tells a bad sector from a disk that is away (`vfs/src/sector.rs`). After `EIO` it finds the block, and tries it every half second. Before each try it reads a distant block of the same file,
and saves and reads back a block in a new file beside it. Sixteen failures in a row, each after those worked, are a bad sector. After 32 tries without that, the error is the plain one and the node exits as before.

- The engine takes a bad sector for damage, in a run or the manifest. So do the data folder's small files. A transfer's sender looks whether an object depends on it.
- The log reads one as zeros, which fail their checksum. If it lies in the last group, or where the next would begin, that is damage and not a torn end.

With every read of the pool failing on all three nodes for 12 s, none stopped. At 22 s all exited, set nothing aside, and verified after a start.

## Test

`a_sector_is_bad_only_if_it_keeps_failing_while_the_disk_works` in `vfs/src/sector.rs`. The simulated disk can now spoil a block, for `a_bad_sector_is_damage` in `engine/tests/engine/damage.rs`
and `a_bad_sector_is_damage_and_never_a_torn_end` in `log/tests/disk.rs`. Those two failed without the fix. Only the script covers the real file's probes.

## Cost

A thread that meets `EIO` waits 8 to 16 s, where it used to fail at once. No format has changed.

## What remains

- A fault that fails single blocks on every node for over 8 s, while writes and other reads work, cannot be told from bad sectors. The stores are then set aside in `kept/`.
- A bad sector just after the log's last group counts as damage to the log, though it may never have held anything.
- `EIO` from a folder's listing or a file's opening still only stops the node.
