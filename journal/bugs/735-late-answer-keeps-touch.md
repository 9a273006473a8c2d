# B735: an answer that has lain unread keeps a node in touch across a rollback

It was new with [the five rules](../decisions/fault-model.md), and never released. A tester of real processes found it.

## How it showed

A backup was frozen for 4.5 s with an answer of the primary in its socket. Meanwhile the others went on and lost power, and etcd was put back, which took it away for 6 s. The backup woke during that outage, later vouched for etcd, and was elected without 100 saved writes.

## Cause

The time without the coordinator was counted from when the last answer was read. So a gap of 9 s looked like two of 4.5 s. Any pause over 0.9 s used to end touch, which hid this and caused B710.

## Fix

It is counted from when the question was sent, for the primary and for etcd alike.

A peer's report may itself be up to 5 s old, which was [B740](740-late-report-vouches.md).

## Test

The story that `DateByReceipt` breaks, in `sim/tests/sim/restores.rs`.
