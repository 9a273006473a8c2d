# B93: sealing a huge record holds up heartbeats (open)

## How it showed

`memory::a_deep_pipeline_and_a_large_request_do_not_wait_for_each_other` got `NOREPLICAS` in 12 of 80 runs, eight at a time on a machine with a load of 150 to 400.

## Cause

`Driver::seal` runs under the driver's lock. It waits for a client's thread to copy its record into a tray, and then copies that into a batch. In those runs the ticker waited on a lock for over 250 ms
while the sealer took page faults. No heartbeat goes out meanwhile, and the lease is 500 ms. A disk that hung for 6 s did not have this effect. a240445 does the same.

## Fix

None yet. The copying has to leave the lock, and the ticker, which seals when the sealer is held by the disk, has to stop doing it. A seal's point must still land on the right batch when two threads seal.

## Test

`tests/bugs/huge_record_stops_heartbeats.py`, which slows large copies down, and is expected to fail.

## What remains

On a primary that is very short of CPU, a write of tens of megabytes can get other requests refused for a moment. The errors are true, and nothing is lost.
