# B162: large deletions were let in against room that another program then took

Found by CI, where `nodes_serve_reads_restart_and_free_their_room_by_deleting` failed once.

## How it showed

Another program fills a disk again and again while a client sends large `LREM`s. The primary logged "the reserve is used up", could not sync, and gave up its role after 3 s. The client's connection was closed.
With every node on that disk, nothing could be deleted from then on, which breaks P66.

The test passed 60 times in 60 on a busy machine: there the disk fills too slowly. `tests/bugs/disk_space/deletions_count_on_free_room.py` takes the room at once, and showed it in each of the 3 runs that set their scene.

## Cause

Deletions got a quarter of the spare room at each measurement, and all free bytes counted as spare. On a full disk those are mostly what the nodes have just given up or paid out.
A checkpoint may have drawn the reserve down to 16 MiB, and it does not grow back into the last 256 MiB. So up to 60 MiB of log were let in, with 16 to write them in.

## Fix

The allowance is also at most a quarter of the smallest reserve on the disk, which nothing else can take.

The first try left the disk's last 256 MiB out of the spare room instead. It refused a deletion of 12 MB that B100's script needs, though the reserve held twenty times that.

## Test

`deletions_that_are_let_in_fit_every_reserve_if_the_free_bytes_are_taken` in `room.rs`, and the script, which showed the bug before the fix. The test that CI ran is unchanged.

This entry used to say that the unit test failed without the fix, but nobody had run it so. A second reader has since taken the bound by the reserve out of `allowance`.
The test then failed, and the other tests of `room.rs` did not notice. It sets the reserve's size itself, so only the script covers how that is measured.

## Cost

On a nearly full disk, the largest deletion used to be up to about 125 MiB of log. With a small store it is now 8 MiB, and it grows with the reserve.
It is 128 KiB if the file system cannot hold a reserve. Peers' remarks have new fields (protocol 9).

## Attack

It held in 24 sudden fills of an ext4 disk. Beside an emptied node that has no reserve yet, a `DEL` of 10,000 keys was refused.
The tester also found [B179](179-large-write-on-disk-just-filled.md) and [B180](180-long-keys-never-swept.md), which raised the 128 KiB to 136.
