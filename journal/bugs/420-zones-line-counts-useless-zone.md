# B420: `status` has no `Zones:` line while one of three zones is full

Found by a tester of zones under load, on 0.3.0, after its review.

## How it showed

A third zone's only member took no log for lack of room. There was no such line, and the loss of the second zone stopped writes. The same went for a zone that was too distant for a lease.

## Cause

As in [B389](389-zones-warning-ends-early.md). The state machine does not know of disk space.

## Fix

Members that are short of room, or have no fast link, do not count either.

## Test

`zones_line_counts_useless_zone.py`.

## Cost

None.
