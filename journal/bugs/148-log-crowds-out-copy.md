# B148: the log of a node with no store can crowd out its copy

Found by an attack on the fix for [B102](102-no-store-no-writes.md), which caused it.

## How it showed
One of three nodes was down. Another had lost its store, and saved the writes while its copy came, until its disk was nearly full. Then it was restarted.
The next copy, of 633 MiB, did not fit beside 504 MiB of log on a disk of 1,278. It showed in 3 runs of 3. Without the restart the copy arrived, in 2 of 2.
In a longer run, writes went on until the log had filled the disk, and then stopped until the third node came back. The node still had no store after that.
No write is lost, and `status` says what is lacking.

## Cause
Only the room for the copy that is on its way is claimed. The log may take the rest, and the data may grow by as much, so a copy that starts afresh needs more than was claimed.
That log cannot be trimmed. Before B102's fix the writes waited, so the data did not grow.

## Fix
A node with no store keeps room for a copy that starts afresh: the size of the leader's store and what that store is owed, less what the copy on its way has been given (`keep_for_copy` in `cluster/src/room.rs`).
This is worked out at every measurement, so it grows with the store and holds between copies and after a restart. Once the log reaches that room the node is short, so a sole backup's writes are refused until the copy has arrived. Deletions go on, and no log is discarded.

`status` now says of such a node that it has no store, instead of that its digest differs. It no longer advises emptying its folder before another backup is up to date.

## Test
`tests/bugs/disk_space/storeless_log_crowds_out_copy.py`. Without the fix a copy of 644 MiB did not fit beside 514 MiB of log. With it, writes were refused at 255 MiB of log, and the copy arrived after the restart.
`room_kept_for_a_copy_stops_writes_but_neither_deletions_nor_the_copy` checks the arithmetic.

## Cost
On a tight disk, a sole backup with no store takes about half as many writes before they wait for its copy, also where no copy is interrupted. Peers' remarks have a new field (protocol 8).

## What remains
No room is kept for a copy that does not fit anyway. Writes then go on and add to what is lacking, which is the cost that B102 records. The same holds if the log that the node has to catch up on, when it becomes the only backup, takes the room.
A few writes may get through after each restart, until the next measurement is heard of: 1 to 92 of 256 KiB, in a run with four restarts under load. The copy still arrived, but very many restarts could add up.

## Attack
A tester ran the test's scene with two writers, and read back every acknowledged write. Once writes were refused, the copy still arrived after 12 restarts of the node (one run), after 4 or 14 of it and the primary together (three runs),
and when the third node came back, which let writes go on (one run). The copies matched in `verify`. Up to 147 writes of 256 KiB got through at a restart.
They do add up. After about 23 restarts of both, or about 10 with four writers, the copy no longer fitted. That is [B160](160-restarts-use-up-room-for-copy.md). No run that read its writes back had lost one.
