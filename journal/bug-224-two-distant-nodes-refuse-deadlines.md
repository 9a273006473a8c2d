# B224: a primary that is elected while two nodes are very late refuses all deadlines (open)

Seed 1428 of the clock's schedules showed it, and a tester of [B213](bug-213-slow-backup-lets-fast-clock-lead.md)'s fix traced and staged it. It is older than that fix.

## How it shows

All four clocks are right. What the primary and one backup send takes 2.5 s, and an outage of the coordinator holds up the election. The successor takes plain writes, but refused every deadline for the 18 s that it was watched, 2 times in 2.
That breaks P114. With a delay of 1.5 s, or a prompt election, none is refused.

## Cause

The successor has copied a clock that is 2.5 s late. A step of over 2 s takes a majority, which is three of four, and two of the readings are as late (`discount_late_readings` in `clock/agreement.rs`). Nor does it slew over so much.

## Fix

None was tried, since no time was left to attack another change to the clock. A late reading should perhaps not vote against a step that its round trip explains.

## Test

`tests/bugs/two_distant_nodes_refuse_deadlines.py` is expected to fail.
