# B179: a large write committed on a disk that had filled since it was let in (open in part)

Found by a tester of [B162](bug-162-deletions-count-on-free-room.md)'s fix. It is older than that.

## How it showed
Three nodes shared a disk. Another program took all its room, once, while a slow block with a `SET` of 60 MiB ran. Others' writes were refused, but the block committed and used up every reserve.
It was not answered, and nothing could be deleted until room was made from outside. A plain `SET` did the same within the 0.1 s between two measurements.

## Cause
Whether the disk was full was asked only before a request ran. A record may be 64 MiB, and the reserve for the log is 32.

## Fix
In part. It is asked again as the request commits. A write of 4 MiB or more also looks at the primary's disk afresh, and is refused unless twice its size is free.

The disk can still fill after that, before every node has logged the record. Only a reserve that held all the uncommitted log would end that. It was not tried, for want of time: every limit of a full disk is scaled by the reserve.
Nothing is lost, and it ends once there is room.

## Test
`tests/bugs/slow_write_commits_on_full_disk.py` and `large_write_meets_disk_just_filled.py`. With `logged`, the second is expected to fail.

## Cost
A slow write can be refused after all its work. A large one makes one more system call.

## Attack
The part that is mended held against a tester: in 22 fills of the disk, 109,000 refused writes wrote nothing.
