# B160 (open): restarts under load use up the room kept for a copy

**Found by** an attack on the fix for [B148](bug-148-log-crowds-out-copy.md), of which it is the rest.

**How it shows.** `restarts_use_up_room_for_copy.py`: the only backup has lost its store, and its disk is tight, so writes are refused until its copy arrives. It and the primary are restarted every 2.5 s under load.
After 10 and 11 restarts, in 2 runs of 2, the copy no longer fitted, and the log had all but filled the disk. Without restarts the copy arrived, in 2 of 2.
With two writers instead of four it took about 23 restarts. Some 300 MiB more were then written within two further restarts, after which writes stopped, and no copy came in the minute that followed the last restart. No write was lost, and `status` says what is lacking.

**Cause,** by reading. After a restart, writes get through until the node has measured its room with the primary's remarks at hand, and the primary has heard of it. They grow both the log and the copy.
Once the copy does not fit, no room is kept for it (`keep_for_copy` in `cluster/src/room.rs`), so the log takes the rest.

**Not mended, and no fix was tried,** since it was found at the very end. A node with no store might count as short until it knows the size of the primary's store.
Until then, grow that disk, or bring another backup up to date and then empty the folder.
