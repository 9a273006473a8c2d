# B608: a witness that answers once a second stops writes for half of the time

A tester of the witness saw the warning flap. A tester of the core found the stalls, after a million writes to a shared etcd that was not compacted.

## How it showed

At that limit a node raises the watermark only once a second. All writes then stopped for 0.5 s in every second. The line in `status` came and went as often, so an alert that waits for two minutes never fired.

## Cause

One answer was enough for writes to wait for a witness again.

## Fix

Witnesses that fall behind again within 5 s of catching up must then keep up for 5 s. Until then writes do not wait, and `status` says so. After a single outage they wait again at once, as before.

A tester read that the primary's own pause counted against its witnesses. With this fix, two such pauses would have left a sound cluster without them for 5 s. So their time begins anew after a pause.

## Test

`tests/bugs/failover/fitful_witness_stalls_writes.py`, which fails without the fix. It uses a folder that refuses watermarks most of the time, since the tester's scene takes a quarter of an hour. That scene was run once with the fix, and had one stall for ten.
The simulator has `a_witness_that_answers_only_now_and_then_counts_as_none`, which was not run without the fix, and `a_primary_does_not_blame_its_witnesses_for_its_own_pauses`, which fails without its part.

## Cost

For 5 s after the second of two close outages, a write may be acknowledged a moment before its witness has it.

## Under the fault model

By [the fault model](../decisions/fault-model.md), writes no longer go on without a witness, so the probation is gone, and writes go at the pace of a fitful witness.
The script now asserts that each acknowledged write is under a watermark, that the others are refused, that `status` says why, and that writes resume.

The first form of the fault model deleted the probation altogether, and the restaged script took one warning for enough. A reviewer saw the warning in only 153 of 382 samples, so the alert would not have fired.
The probation is back for `status` alone, and the script demands every sample again. To keep every warning for 2 s was tried first, and failed the story in which one lapse ends.
