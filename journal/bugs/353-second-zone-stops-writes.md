# B353: a second zone's first member stops writes while it catches up

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

With 100 MB of data and a link of 3 MB/s to the new member, no write was acknowledged for 18 s.

## Cause

The zones came into force once that member was in the sync set, which it joins when it has the log as far as that went when it connected. From then on only it counted. `member remove` had the same flaw.

## Fix

[Writes are left to a backup only once it is close](../decisions/close-backups.md). The longest gap in the script is 0.4 s.

## Test

`second_zone_stops_writes.py`, and `laggards.rs` in the simulator, which fails with `RelyOnLaggard`.

## Cost

The zones come into force later, and not at all while their member stays over a second behind. `status` says so. `member remove` is refused while the backup that would be left is that far behind.
