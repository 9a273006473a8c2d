# B678: a full backup judged by its own links whether others could save writes

A lead of a tester of the core, from reading. The fixer of disks staged it.

## How it showed

Of three nodes, one backup's disk was nearly full.

- With the link between the backups cut, it went on taking every write, which in the end takes its reserve too.
- With the link between the primary and the other backup cut, it left the log to that backup, and no deletion was saved.

One run of [B634's](634-second-difference.md) script, on overloaded cores, ended with the backup's disk full to 2 MiB, so that no difference fitted. That was put down to the first case, but [B686](686-full-backup-overshoots.md) explains it with no cut link.

## Cause

`can_others_save_writes` counted the members that the backup itself heard. Writes travel on the primary's links.

## Fix

Each node tells the others which peers it hears that have room. A backup goes by its leader's list.

## Test

`tests/bugs/disk_space/full_backup_goes_by_own_links.py`, also with `primary`. Both fail on the build before.

## Cost

One more field of gossip. Under a leader of 0.3, which does not give it, a backup judges as before.
