# B417: the primary keeps pace only with backups in its own zone

Found by a tester of zones under load, on 0.3.0, after its review.

## How it showed

With zones a, a, a, b, c and slower machines in b and c, 20 s of load left both far behind. The loss of zone a then stopped everything for 22 s.

## Cause

Admission control waited for the median and the closest backup, and knew nothing of zones.

## Fix

It also waits for the best backup outside the primary's zone, just as for the median, unless that one's replay has stopped.

## Rejected

Doing so with two zones. The second cannot take over alone, so one slow node would hold everybody back for little.

## Test

`other_zones_left_behind.py`, and `the_best_backup_outside_the_primarys_zone_is_waited_for_unless_it_has_stopped`.

## Cost

In such a cluster, writes go no faster than that backup replays.
