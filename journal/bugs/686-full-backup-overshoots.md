# B686: a backup that was nearly out of room took the log until its disk was full

Found by CI: [B48's](048-full-backup-stays-out.md) case `beyond` failed now and then, and so did [B634's](634-second-difference.md).

## How it showed

A backup should stop taking the log with about 250 MiB left. Some went on until 2 to 13 MiB were. No difference fitted then, so they stayed out after the deletions.

A trace of the free bytes showed two shapes. In one run the backup kept pace with the primary for 5 s past its limit. In others it stopped, and then took its backlog in gulps.

## Cause

- Each spare file of the log counted as a whole segment, 64 MiB, that could be given up. But a node that is short has segments of a few MiB.
  So each trim made it seem to have room until the next measurement. The log that it took meanwhile led to another checkpoint, and another trim.
- The disk is measured ten times a second. A backup with a backlog can take more than its margin in that time, and the store needs as much again.

[B678](678-full-backup-goes-by-own-links.md) had been suspected. It is a separate bug: this one needs no cut link.

## Fix

- A node that is short deletes its spare files before it measures, and not only afterwards.
- A backup counts the log that it has received since the last measurement, once as used and once as owed.
- A leader gives the backlog of each member that is short, since that member may be out before the leader hears so.

## Test

`tests/bugs/disk_space/full_backup_overshoots.py`. On the build before, two runs of two failed, with 6 and 197 MiB left. Now the backup stops with 270 to 284.
`log_that_came_after_the_measurement_counts_twice` has the arithmetic.

`beyond` then passed 44 runs of 44, 28 of them with `settles`, three or four at once on three cores. In 36 the backup stopped with 285 to 298 MiB left.
In the other eight a backup was paused every few seconds, and as little as 186 were left. A full backup takes a backlog that fits whenever the other is away ([B414](414-restart-uses-up-full-backups-reserve.md)), so many pauses can wear its room down.

## Cost

One atomic addition for each batch on a backup. Near its limit, a backup catches up in smaller steps.
