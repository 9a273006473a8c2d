# B658: With one node in each of three zones, a write can take over two round trips

Found by a tester of the core and its promises. It is open.

## How it showed

The nearest zone was 40 ms away and the third 200 ms, each with a member of etcd. The median write took 2.9 and 2.7 round trips to the nearest zone, against 1.2 on 0.3.0, whose manual promises one.

## Cause

A write also waits for its [witness](../decisions/witness.md). Here the sooner one is etcd, which is asked only once a backup has confirmed, and then needs a trip of its own. By reading, a lone client loses 15 ms more, since `Delay::mean` is capped.

## Fix

None has been built. A watermark that is sent before a backup has confirmed would stop the cluster after a blackout with a lost zone. The witness guards against lost writes, so it stays.

## Test

`tests/bugs/failover/write_waits_for_two_zone_trips.py`, which is expected to fail.
