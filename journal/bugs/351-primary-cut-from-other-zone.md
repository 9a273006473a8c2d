# B351: a primary that reaches only its own zone keeps its role

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

With zones a, a, b, b, the primary lost its route to zone b. No node took a write or served a read for the 60 s that were watched.

## Cause

It had no lease, but still answered its neighbour, which was therefore never leaderless. Zone b alone cannot elect. None of the reasons for a handover fitted.

## Fix

[A leader that does not serve is replaced](../decisions/lapsed-leaders.md). In the script, writes resume 4.6 s after the cut.

## Test

`primary_cut_from_other_zone.py`, and `lasting.rs` in the simulator, which fails with `KeepLapsedLeader`. It also covers a neighbour that cannot lead, and backups that come and go.

## Cost

Two more fields in each report. The path of a write is unchanged.
