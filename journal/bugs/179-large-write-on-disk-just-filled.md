# B179: a large write committed on a disk that had filled since it was let in

Found by a tester of [B162](162-deletions-count-on-free-room.md)'s fix. It is older than that.

## How it showed
Three nodes shared a disk. Another program took all its room, once, while a slow block with a `SET` of 60 MiB ran. Others' writes were refused, but the block committed and used up every reserve.
It was not answered, and nothing could be deleted until room was made from outside. A plain `SET` did the same within the 0.1 s between two measurements.

## Cause
Whether the disk was full was asked only before a request ran. A record may be 64 MiB, and the reserve for the log is 32.

## Fix
In part. It is asked again as the request commits. A write of 4 MiB or more also looks at the primary's disk afresh, and is refused unless twice its size is free.

The disk can still fill after that, before every node has logged the record. Only a reserve that held all the uncommitted log would end that. That was [tried later](#a-second-try).
Nothing is lost, and it ends once there is room.

## Test
`tests/bugs/disk_space/slow_write_commits_on_full_disk.py` and `large_write_meets_disk_just_filled.py`. With `logged`, the second failed until [the third try](#a-third-try-which-is-kept).

## Cost
A slow write can be refused after all its work. A large one makes one more system call.

## Attack
The part that is mended held against a tester: in 22 fills of the disk, 109,000 refused writes wrote nothing.

## A second try

The reserve was made larger by 64 MiB, the largest record. `logged` then passed, in its one run, and so did three runs with two or three such writes at once, of which the primary logged two. It was not kept:

- It ends the hang and not the harm. In two of those four runs the reserves still fell to 8 to 14 MiB on every node, since the record's checkpoint needs its size again. That is where [B103](103-lost-reserve.md#what-remains) begins, and deletions free nothing.
- To hold two such records and their checkpoint, every node would need about 256 MiB more, which its neighbours on a disk would lack.
- A copy is written beside the reserve. By calculation 64 MiB more takes a third of the 200 MiB with which a full backup can come back ([B48](048-full-backup-stays-out.md)), and 256 take all. That needs no other program and no bad moment.

A reserve that gives the extra up as its disk slowly fills might avoid the last. It was not written.

## A third try, which is kept

The reserve grows only while it is needed (`cluster/src/space/in_flight.rs`). The primary says how much log may be uncommitted, each node reserves twice that and says so, and a write of over 8 MiB takes its position only once the primary and a backup have.
Large writes that come together are added up. Small ones are covered by the admission window, which changes slowly, so they wait for nobody.
Once the disks are nearly full the primary asks only for what is really uncommitted, so the extra is given up within 10 s. That answers the second try's last two objections, and [B103's third fix](103-lost-reserve.md#a-third-fix-deletions-go-ahead) its first.

In `logged` the backups are stopped before they can answer, so the write is refused. `logged again` sends such a write beforehand. The primary then logs the second at once, and the backups log it from their reserves.
`logged` fails on the build before.

Cost: the first such write in a minute waits for two rounds of gossip, up to about 0.4 s by calculation. After one of 64 MiB each node holds 112 MiB more for one to two minutes, and 80 to 180 MiB more under full load.
Gossip has two more fields. A backup of 0.3 reserves nothing, and is not waited for. Small writes take no further step.

That broke `a_deposed_primary_calls_its_unconfirmed_write_uncertain`, whose backups pause just as a write of 32 MiB is complete. So a large request asks for its room once 4 MiB of it have come, and the rest stays in the socket until the nodes have answered.
`logged` therefore has its write logged too, and the backups take it from their reserves. Only a record that is much larger than its request still waits after it has run.
