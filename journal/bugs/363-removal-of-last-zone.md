# B363: under load, a zone's last member cannot be removed

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

With zones a, a, b and a slower disk on the second node, `member remove b1` ran out of time again and again.

## Cause

The change needs the backup that stays to hold all that is committed. But only b1 counted until then, and kept the commit ahead of it. By reading, the lease did the same to a backup with a longer round trip.

## Fix

If no backup counts both before and after a change of zones, commit and lease wait for one of each, provided that the second is [close](../decisions/close-backups.md).

## Test

`removal_of_last_zone_times_out.py`, and a story in the simulator's `laggards.rs`, with a slow disk and with a slow link. It fails with `OutrunNextBackup`.

## Cost

During such a change, writes wait for the slower backup. Each confirmation looks over the peers once more. Not measured.
