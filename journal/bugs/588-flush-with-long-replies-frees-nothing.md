# B588: on a full disk with no reserve, a `FLUSHALL` under many saved replies can free nothing

Found by a full run of the tests, once B267's script had been given 8 MiB of replies.

## How it showed

Another program had taken the reserve, and deletions were being refused. `FLUSHALL` answered OK. 25 s later the store still took 287 MiB, and each disk had 6 MiB left. The script had passed for its author.

## Cause

The flush chose between a wipe and the background by one measurement of the room. But each attempt of a checkpoint that does not fit takes all that is free, so the room swung between 6 and 12 MiB several times a second.
At the top of a swing the flush left the keys to the background. That got nothing at the bottom, and 1 KiB at the top, which is less than one of its records. Nothing went back on the choice.
At the bottom of a swing the flush gave up saved replies that would have fitted a moment later.

Looking for the same mistake found two more. Ten flushes in a pipeline were each allowed all the room, used up the reserve, and hung. And a flush was refused if the stored scripts did not fit.

## Fix

- A flush never gives up replies while there are keys. What does not fit is left in place, scripts too.
- The primary watches a flush that has been left on a disk with no reserve (`server/src/databases/standstill.rs`). If no database has keys, it wipes as soon as the replies fit. It gives them up only after 5 s of refusals, or 30 s in which the store has not shrunk.
- A background record that is larger than the trickle borrows from it, and the next waits until that is repaid. That holds for expiry too.
- A wipe uses up the room that it takes. One with no key to delete writes nothing large again.
- Without the reserve, a wipe may write again what really fits, in place of 2 or 5 MiB.

## Test

`flush_with_little_room.py`. `backlog long`, which flushes at the top of a swing, showed just what was first seen, in one run of two. With `steady` it did in 3 runs of 3. `long squeezed`, `scripts` and `once repeated` failed on the build before too. `backlog once` failed on a first fix, which only finished the flush after 5 s, and once on a second, which kept a quarter of the room as a margin.
`full_disk_with_reserve_lost.py flush once long` passes, but so did 3 runs of 3 before, so it is only a guard. Nothing tests the borrowing by itself.
`once/tests.rs` has the choices of the flush. They need the new code, so they were not run without it.

## Cost

With more replies than fit, the room comes back 5 s later than it did, or 30 s in a store of millions of keys. A consumer of `CHANGES` may see a finished flush twice.
