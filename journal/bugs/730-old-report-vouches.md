# B730: a report from before a rollback lets a replaced primary go on

It is what was left of [B711](711-replaced-primary-resumes.md) after the first version of its fix.

## How it showed

A story paused the primary and let the others go on. They lost power, and etcd was rolled back. Within 50 ms of waking, the old primary took on a restarted node and served without the later writes.

A random run found a second way, with no pause (1 of 6,000 seeds). A backup's disk went back with etcd. Its next start got the same incarnation as an earlier one, so the old primary took it for that trusted process.

## Cause

A report counted as live from when it was read, and any message kept it so. Reports that had lain in a socket, or were from another process, said "trusted, and in touch".

## Fix

For the test of a rollback, and for feeding a node without that test, a report must echo a reading of this node's clock from the last 5 s and after its last pause.

Putting the start's id in each report was built too, and taken out again. The second process's reports are either dropped as old, or show that it is not trusted.

## Test

The stories that `BelieveOldReport` breaks, in `sim/tests/sim/forgetting.rs` and `restores.rs`.

## Cost

After a start or a pause, a node counts the others one round trip later. One that is in touch itself waits for nothing.
