# B418: writes stop until the last backup has replayed its whole backlog

Found by a tester of zones under load, on 0.3.0, after its review.

## How it showed

Of three nodes, one fell behind alone under load. After the primary was killed, writes were refused for 9 to 19 s.
They were also refused throughout the rebuild of one backup, if the other's disk was stuck.

## Cause

The pressure of the closest backup went by its present lag, and closed the gate fully from 1.3 s on. That overrode the rule by which a backup that is far behind leaves writers a share of its speed.

## Fix

That rule holds for the closest backup too, as long as its replay moves. A backup whose disk is stuck, or that takes no log for lack of room, is not waited for at all.

## Rejected

Skipping a backup whose replay has stopped. If none replays, the backlog would grow without bound.

## Test

`lagging_last_backup_stops_writes.py`, `stuck_backup_stops_writes_in_rebuild.py`, and `writes_go_on_while_the_only_backup_that_replays_catches_up_from_far_behind`.

## Cost

That backup takes up to twice as long to catch up, by arithmetic.
