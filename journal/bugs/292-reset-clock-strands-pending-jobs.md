# B292: after `reset-clock`, pending jobs stay at an idle time of 0

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

All clocks step a day ahead, and are corrected. A worker takes a job and dies. After `reset-clock` the job's idle time is 0, and no `XAUTOCLAIM` gets it for a day.

## Cause

Groups stored the log's time less the clock offset. The reset raises the offset, which put those times in the future.

## Fix

[One rule for time](../decisions/one-rule-for-time.md): groups' times count from a *stream offset*, which a reset does not change. It is the clock offset until `reset-clock` first stores it, in a reserved key, just before it raises the other.

Storing the log's time itself was rejected. In a cluster that 0.3 has reset, the stored times would then all have aged by that offset at the upgrade, and nothing tells them from new ones.

## Test

`reset_clock_strands_pending_jobs.py`, and `pending_entries_go_on_ageing_through_a_reset` in the contract's tests, which also covers `XCLAIM TIME`, `XINFO STREAM FULL`, `DUMP` and `RESTORE`.

## Cost

Format: one new member of a reserved key, which 0.3 stores and ignores, so it needs no format level. After a reset by this release, a node of 0.3 still has the bug, and its deliveries look older here by that reset.
An entry that was delivered before the clocks stepped ahead keeps the day that it aged, as keys do. Once the clock has been reset, each command on a group reads one more object. Not measured.

## Attack

A tester showed that cost on real nodes. After a reset of a day by this release, a job that it delivers has an idle time of 0 on 0.3.0, and one that 0.3.0 delivers is at once a day old here, and is claimed. It does not wear off. It became [B490](490-reset-clock-splits-idle-times-by-version.md), whose fix replaces the stream offset.

The fix was kept, since the old bug follows every reset, and this one needs a roll-back or a mixed cluster too. Writing the stream offset only after `finish-upgrade` would mend it, but there is no new format level to go by.
Storing times of day, and shifting only those that lie in the future, was rejected: such an entry's idle time falls back to 0 when its time comes.
