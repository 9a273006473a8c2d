# B117: a node that starts with far less memory holds one large checkpoint's log

## How it showed

A review of what [B53](053-reads-stop-writes.md) had left. All members have 8 GiB, 400 MB are written, and one starts again with 64 MiB. It replays all of that into memory (`tests/bugs/memory/small_backup_outgrows_memory.py shrunk`).
So would a small member that a new primary has never heard from.

## Cause

Nothing is evicted before a checkpoint, and those fall where the log says, so that the nodes' digests can be compared. That log was written for larger nodes.

## Fix

Replay takes a checkpoint of its own (`Store::keep_up_with_larger_nodes`), as a last resort. The log since the last must be half as long again as a primary that knew of this node would make it,
and the table must still be 64 MiB over its budget once the checkpoints that are due, and eviction, have done what they can. That also divides an earlier build's several huge records in a row.

No other node has such a checkpoint, so neither it nor the next has a change digest. The metadata says so (`is_unmarked`), which carries that through a restart, a copy or an archive.
Asking for a copy was not chosen: it needs a primary, and the whole cluster may have been restarted smaller.

## Test

The script peaks at 184 MiB, of 270. `a_small_node_divides_a_large_checkpoint_and_gives_no_digest_that_differs` (`replay/tests/replay/large.rs`) restarts the node within the stretch.
By hand, a node of 64 MiB replayed two million keys, sets, deletions and a `FLUSHALL`, and was killed after its first such checkpoint. It peaked at 214 MiB, and `verify` agreed, also after a switchover to it.

## Cost

On that node, only the scrub and `verify` compare that one stretch, as with all that a rebuilt node was sent. It logs a warning. Replay waits for each such checkpoint.

## Attack

A tester found no wrong answer and no false alarm. One node or all three went from 8 GiB to 64 MiB over 300 MB of log, and peaked at 210 MiB at most. They were killed during and after the replay,
elected, backed up and restored. One emptied node was sent an unmarked checkpoint, and divided the rest itself. Three equal nodes of 64 MiB took no extra checkpoint over huge or dense records.

A value in that stretch was also made wrong in the primary's memory. With one backup shrunk, the audit found it and the primary was rebuilt. **With both shrunk, nobody has a digest to compare with the primary's either,**
so the cost is not only the small node's. `verify` found the value, the primary stopped serving, and it took `trust` to rebuild it. That breaks no promise: a divergence is found by a checkpoint's digests *or* the scrub, and the guarantees name this case. A full disk during the replay was [B164](164-shrunk-node-on-full-disk.md).
