# B741: a leader that was cut off before it took office takes it after a rollback

It is one more scene of [B711](711-replaced-primary-resumes.md). It was found by reading, in a search for every way in which a leader gains a backup.

## How it showed

A node won an election, and was cut off before any backup had its first record. The others elected again, saved writes and lost power, and etcd was put back. The leader then met a running node from outside the sync set, took office with it, and served without those writes. No disk had gone back.

## Cause

A leader that has been out of touch must pass the test of a rollback before it feeds a restarted node or changes its sync set. Taking office chooses a sync set too, and was not held to that.

## Fix

It is now. A leader that has just been elected is in touch, so an ordinary election waits for nothing.

## Test

The story that `OfficeOutOfTouch` breaks, in `sim/tests/sim/restores.rs`. Its first draft lost nothing even without the fix. It did once the cluster was idle while the outsider was away, so that this needed nothing but the first record.
