# B94: logs that are kept for an absent member fill a shared disk

Found by the promise check.

## How it showed

The staged check `long_absence` of `tests/promises` has four nodes share 2.5 GiB while one is away, and failed now and then: in 5 runs of 11 on `bba117a`, and in 3 of 8 on `a240445`.
Some writes were refused as if the disk were nearly full, or the member never got its copy. The data was 20 MiB.

On a disk of 2 GiB it shows every time. `a240445` refused 22 and 30 writes of 1,200, and the member was still out after a minute.
`daf8336`, which has the fixes of B38 and B48, refused 36 and 39, and the member came back in 11 s and 1 s.

## Cause

By reading `room.rs`: a node keeps log for others in up to half of the room that it sees, and counts that log as free, since it would give it up. It cannot count the logs of
other nodes on the same disk so. Three that each take half of what is left leave about a quarter, which on a disk of 2 GiB is the 512 MiB at which writes stop.
Nodes with a disk each are not affected, and nor is a shared disk with several GiB free.

The log's spare files, which are kept to be written over, had the same effect for a moment: they were given up only once the node had found itself short.

## Fix

Each node tells the others which disk it is on: a hash of the machine's boot id, the device and its size. The log that running members keep on the same disk counts as room, as a node's own does,
and they share the one half that may be kept. Spare files count as room too, and go as soon as the room is needed.
They are no room for a copy, since the log grows into them meanwhile. At first they were, and the copies in B38's script then no longer waited.

## Test

`tests/bugs/disk_space/kept_logs_fill_shared_disk.py`, and in `room.rs`, `log_kept_by_several_nodes_on_one_disk_refuses_no_write_and_leaves_half_of_the_room` and `log_kept_on_another_disk_makes_no_room`.

## Cost

Protocol 8: the disk in each node's remarks. Nodes that share a disk keep less log each, so an absent member needs a copy sooner. Members of different clusters, or on machines that share a network disk, know nothing of each other's logs.

## Attack

Four nodes shared a disk of 1,500 MiB, which was filled, shrunk and grown while nodes were killed, paused, left out and emptied. In seven rounds every write that was sampled was there, deletions and `FLUSHALL` were always taken,
and all nodes were back, and agreed, within 7 s of the wipe. Nothing was found. Members of two clusters on one disk were not tried.
