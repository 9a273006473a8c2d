# B160: restarts under load use up the room kept for a copy

**Found by** an attack on the fix for [B148](148-log-crowds-out-copy.md), of which it is the rest.

**How it shows.** `restarts_use_up_room_for_copy.py`: the only backup has lost its store, and its disk is tight, so writes are refused until its copy arrives. It and the primary are restarted every 2.5 s under load.
After 10 and 11 restarts, in 2 runs of 2, the copy no longer fitted, and the log had all but filled the disk. Without restarts the copy arrived, in 2 of 2.
With two writers instead of four it took about 23 restarts. Some 300 MiB more were then written within two further restarts, after which writes stopped, and no copy came in the minute that followed the last restart. No write was lost, and `status` says what is lacking.

**Cause.** Whatever was not known counted as room. Writes got through in three ways, and grew both the log and the copy:

- After a restart, until the node had measured its room with the primary's remarks at hand, and the primary had heard of it.
- While no backup was in touch and the lease still held. Those writes were committed when the node came back.
- By reading, while half of an interrupted copy was being deleted, when a new one seemed not to fit. No room is kept for a copy that does not fit anyway.

**Fix.** Until a backup with no store says what it keeps for its copy, the primary reckons that from its own store. With no backup in touch, it goes by the fullest of the sync set (`allowance` in `cluster/src/driver.rs`).
The node gives up the copy's room only once it has turned a copy down (`keep_for_copy` in `cluster/src/room.rs`).

**Test.** The script, with its 40 restarts, failed after 28 and 31 without the fix, and passes with it. It now also counts the restarts after which writes got through: 10 of the first 12 without the fix, and 1 or 2 of all 40 with it.
`a_node_with_no_store_keeps_room_for_its_copy_before_it_has_said_so` checks the arithmetic.

**Cost.** A sole backup whose copy does not fit anyway saves no writes but deletions after each start, until it has been offered that copy. If one backup is nearly full and all are out of touch, writes are refused
for the rest of the lease, where they used to wait. A field of the peers' remarks has changed (protocol 8).

**What is not a leak.** The writes after the first restart (70 of 256 KiB in one run) did not come again, and the copy still fitted. The log's files also grew by about 256 KiB at each restart with no write at all.
The room that is kept for what the primary's store is owed covers hundreds of those.

**Attack.** With a sole backup whose copy could not fit, restarts caused at most 0.2 s of "nearly full", and all 2,510 acknowledged writes survived.
