# B119: a write of a million keys stalls other requests while it commits

Open.

## How it showed

A review of what [B73](bug-73-slow-lock-holder.md) had left. During an `MSET` of a million keys, a `GET` of another key on the primary waited 1.4 s and a `PING` 0.02, on an overloaded machine (`tests/bugs/large_record_holds_its_locks.py`).

## Cause

The write runs with no locks, but is validated, encoded and installed under those of all its keys, which here is every shard. The limit on a record bounds that time.

## Fix

Not tried. It could be encoded beforehand, and installed a shard at a time under a reservation, as replay does. But its position must not become readable, nor a later write build on it, until all is in.

## Test

The script, which is expected to fail.

## Cost

None.
