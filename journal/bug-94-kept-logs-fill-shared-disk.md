# B94: logs that are kept for an absent member fill a shared disk

Open.

## How it showed

The staged check `long_absence` of `tests/promises` has four nodes share 2.5 GiB while one is away, and failed now and then: in 5 runs of 11 on `bba117a`, and in 3 of 8 on `a240445`.
Some writes were refused as if the disk were nearly full, or the member never got its copy. The data was 20 MiB.

On a disk of 2 GiB it shows every time. `a240445` refused 22 and 30 writes of 1,200, and the member was still out after a minute.
`daf8336`, which has the fixes of B38 and B48, refused 36 and 39, and the member came back in 11 s and 1 s.

## Cause

By reading `room.rs`: a node keeps log for others in up to half of the room that it sees, and counts that log as free, since it would give it up. It cannot count the logs of
other nodes on the same disk so. Three that each take half of what is left leave about a quarter, which on a disk of 2 GiB is the 512 MiB at which writes stop.
Nodes with a disk each are not affected, and nor is a shared disk with several GiB free.

## Fix

None was tried. A node could keep no log for others that would take the free space below its margins.

## Test

`tests/bugs/kept_logs_fill_shared_disk.py`, which is expected to fail.

## Cost

None, since nothing was changed.
