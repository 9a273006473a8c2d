# B154: after a sparse copy of a data folder, its reserve held no room

Found by an attack on the mend of [B147](147-xfs-reserve-stops-growing.md).

## How it showed

A stopped node's folder was moved with `cp -a --sparse=always`, which leaves holes for zeros as `rsync -S` does. The reserve had its 40 MiB of size, and no blocks.
Before B147's mend its next growth filled the holes. After it, nothing did. Plain `cp -a` left none. A full disk was not staged on top of this.

## Cause

The node takes the file's size for the room that it holds.

## Fix

A node that starts empties a reserve that has holes, and it grows again as usual.

## Test

`tests/bugs/disk_space/copied_reserve_is_hollow.py`, which fails without the fix.

## Cost

On a file system that allocates nothing ahead, the file is emptied and grown at every start.

## Attack

A tester made holes in a stopped node's reserve, filled its disk (tmpfs) with another file, and started it: twice with the whole reserve hollow, twice with one hole of 4 KiB, and once with none.
It started and became the primary each time, and no write was lost. The reserve was whole again within seconds of the other file's removal.
On the full disk an emptied reserve did not grow again, so one small hole cost all of its 72 to 80 MiB until there was room. With no hole, 40 MiB stayed held.
In one run with a hollow reserve, a `DEL` was refused on the full disk, which is the state that B103 describes.

That is mended: the node now takes back at once what the emptying has freed, in whole mebibytes. Test: `one_hole_does_not_cost_a_full_disk_its_reserve` in `cluster/src/reserve.rs`.
A reserve that was all holes frees nothing. On a disk that is also full there is then no room to hold, which is B103.

A later attack held in 10 starts with holes in the reserves, on full tmpfs and ext4. XFS was not tried.
