# B658: With one node in each of three zones, a write can take over two round trips

Found by a tester of the core and its promises. It is the price of the third record, and [the manual](../../docs/operate/deploying.md#zones) now states it as a limit.

## How it showed

The nearest zone was 40 ms away and the third 200 ms, each with a member of etcd. The median write took 2.9 and 2.7 round trips to the nearest zone, against 1.2 on 0.3.0, whose manual promises one.

## Cause

A write also waits for its [witness](../decisions/witness.md). Here the sooner one is etcd, which is asked only once a backup has confirmed, and then needs a trip of its own. That makes two round trips, and a later run of the script gave 2.1.

## Fix

Two attempts were built. Both ask etcd as soon as the primary's own disk has the record, so that the two trips overlap.

| attempt | the script | what failed |
| --- | --- | --- |
| The early watermark counts as any other. | 1.0 round trips | 29 of the simulator's 264 tests. After a power cut and one lost or old disk, no log reaches the watermark, and the cluster stops (seeds 17 and 1,000,000,238, and `one_old_copy_needs_no_operator_after_a_power_cut`). |
| It counts only if the whole sync set is there, and none of it has lost data. | not run; writes go as above | 3 tests. The cluster still stops in seeds 517 and 1,000,000,238. And it loses writes: with two real nodes, the primary's disk emptied and the backup's rolled back, it served the old value. Without the change it stops and says why. |

No rule can do better with an early record. Take a run in which the power fails before the backup has the write, and one in which the write is acknowledged and the backup's disk then goes back. Let the primary's disk be lost in both.
Every disk that is left, and etcd, hold the same bytes. The first run must serve by itself, and the second must not.
So the witness has to be written after the backup's sync. etcd then needs a round trip between two zones, wherever its leader is.

A lost write is worse than a slow one, so the witness stays as it is.

## Test

`tests/bugs/failover/write_waits_for_two_zone_trips.py` holds the limit: a median of under 3.5 round trips here, where waiting for the far zone would take five, and under 1.9 with a second near backup.
