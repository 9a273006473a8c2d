# B51: an unreadable sector gave a crash loop

Found by the review of a240445.

## How it showed

With one sector of a backup's store giving `EIO`, the node exited at every `verify`, and started again on the same store (`tests/bugs/digests/unreadable_sector_crash_loop.py`).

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
and `a_bad_sector_is_damage_and_never_a_torn_end` in `log/tests/log/disk.rs`. Those two failed without the fix. Only the script covers the real file's probes.

## Cost

A thread that meets `EIO` waits 8 to 16 s, where it used to fail at once. No format has changed.

## What remains

- A fault that fails single blocks of every node's *log* for over 8 s, while all else works, counts as damage to those logs.
  Since [B87](087-records-behind-damage.md) they are restored once they can be read (`tests/bugs/log_repair/shared_storage_fails_one_log_block.py`, which fails without that).
- A bad sector just after the log's last group counts as damage to the log, though it may never have held anything.
- `EIO` from a folder's listing or a file's opening still only stops the node.

## Attack

An independent review had one block of every node's store fail for 20 s (`tests/bugs/digests/shared_storage_fails_one_block.py`). All three set their stores aside, and the cluster stayed down
until an operator stepped in, where the earlier build would only have exited until the fault was over.

No node can tell such a fault from a bad sector, so the verdict can now be undone (`cluster/src/second_look.rs`). A node that has only its log, and knows of no primary, reads the store that it last set aside as damaged, every three seconds.
If every object can be read, it puts that store back and starts again. In the script, all nodes served again 3 s after the fault had ended.

`stores_that_every_node_has_set_aside_are_taken_back_once_they_can_be_read` in `cluster/tests/cluster/strain.rs` fails without that. The cost is that such a node reads its old store again and again while there is no primary.
Bad sectors at the log's end and in a segment's header were only read about in the code: each counts as damage, and never as a torn end.

A second review found that any readable store was taken back. One with writes that `accept-loss` had since given up made the next start set aside the log, with its newer, acknowledged writes.
The node then counted as having lost data. A store is now taken back only if the log reaches back to it, and has no record of a later epoch up to there (`goes_with`).
`a_store_with_writes_that_were_given_up_is_not_taken_back_at_the_cost_of_the_log` fails without that. By reading, a suspect or wrong store comes back with its verdict, and a doubt is not cleared while the node has only its log.
