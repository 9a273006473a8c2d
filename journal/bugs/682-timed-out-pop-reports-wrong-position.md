# B682: a pop that times out reports a position at which its list has an element

A tester of the core saw it five times, as it replayed clients' requests on Redis in the order of their positions.

## How it showed

`AT 0 0 ONCE c n BLPOP list 0.02` timed out just as a push came, and answered `[P, nil]`. At P the list had the element. Nothing was lost.

## Cause

Under `ONCE` the nil is saved by a record of its own, which does not look at the list, and that record's position was reported.

Looking for the same mistake found it without `ONCE` too, in about one nil of 1,000 on a busy queue. A first attempt that leaves an element to earlier waiters had its position reported, though the list was not empty there.

## Fix

A nil reports a position at which its keys were found empty, under `ONCE` too. Its reply still waits for the record that saves it.
A pop that began behind others takes that position from the attempts that they have made since.

## On the way

A last real attempt at the timeout was rejected. It would overtake earlier waiters, or wait for a slow script's keys past its timeout.

## Test

In `tests/bugs/queues`, `timed_out_once_reports_late_position.py` failed on the build before the fix in 2 runs of 3, and `timed_out_pop_reports_others_element.py` in 3 of 3.

## What remains

By reading, a pop that began behind others can still report such a position if `CLIENT UNBLOCK` ends it, or if it has several keys and times out in the microseconds between a write to one of them and its report. Neither was seen.

## Cost

None.
