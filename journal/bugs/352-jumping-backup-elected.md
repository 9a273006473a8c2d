# B352: a backup with a racing clock is elected, and never gives up

Found by a tester of clocks, in the review of 0.3.0.

## How it showed

One backup's time of day ran five times too fast. When the primary stopped, that backup took over, and nothing was served for the 60 s that were watched.

## Cause

Each jump voids a lease, so it never had a first one, and the handover for a jumping clock demanded that it had. Neither elections nor handovers knew of a candidate's clock.

## Fix

A node whose time of day has kept jumping for 0.3 s ranks behind the others, and does not answer a nomination. If it leads all the same, [it is replaced](../decisions/lapsed-leaders.md), and ranks behind for a minute.

## Test

`jumping_backup_elected_for_ever.py`, and three stories in the simulator's `lasting.rs`, which fail with `ElectShaky` or `KeepLapsedLeader`.

## Cost

`switchover --to` such a node fails after 10 s, and its error does not name the clock.
