# B678: a full backup judged by its own links whether others could save writes

A lead of a tester of the core, from reading. The fixer of disks staged it. It is open.

## How it showed

Of three nodes, one backup's disk was nearly full.

- With the link between the backups cut, it went on taking every write, which in the end takes its reserve too.
- With the link between the primary and the other backup cut, it left the log to that backup, and no deletion was saved.

One run of [B634's](634-second-difference.md) script, on overloaded cores, ended with the backup's disk full to 2 MiB, so that no difference fitted. The first case would explain that, but the cause is not known: 18 more loads on busy cores did not repeat it.

## Cause

`can_others_save_writes` counted the members that the backup itself heard. Writes travel on the primary's links.

## An attempt

Each node told the others which peers it hears that have room, and a backup went by its leader's list. Both cases then passed in ten runs of ten, and so did the nearby tests of full disks.
It adds a field to the gossip, and was ready only after the protocol had been closed to changes.

## Test

`tests/bugs/disk_space/full_backup_goes_by_own_links.py`, also with `primary`. Both are expected to fail.
