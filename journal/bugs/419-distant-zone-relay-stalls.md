# B419: with no fault, writes stall every 1.6 s when a distant zone is relayed to

Found by a tester of zones under load, on 0.3.0, after its review.

## How it showed

With zones a, a, a, a, b and a round trip of 170 ms to b, 22% of writes took over three round trips.

## Cause

A hub had to be within 40 ms of the quickest backup, so the only one that could confirm a write was put behind a relay. Calling that took longer than the 600 ms allowed, and was tried again a second later.

## Fix

- Lateness and the time for a call allow for the backup's round trip.
- A backup that names a zone is relayed to only within that zone.
- A detour doubles, up to 64 s, each time that the hub after it gives nothing.

## Test

`distant_zone_relay_stalls_writes.py`, and three tests in `routes.rs`.

## Cost

With more zones than hubs, the primary sends more copies of its log. Not measured.
