# B110: a backup behind a slow link showed a key 3.2 s past its deadline

Found by a tester of the core, with the promise check and every link shaped to 10 Mbit/s.

## How it showed

What was sent to one backup took 1.2 s, and the primary's disk stalled, so that the log's time stood still. The backup was fresh, and showed a key until 3.2 s past its deadline, where 2 s is promised.

## Cause

A backup judged that by its copy of the primary's clock, which lags by the link's delay.

## Fix

It adds the round trip of the primary's last message, which is the most that the copy can lag.

## Test

`tests/bugs/clock/distant_backup_shows_expired_key.py`, which fails without the fix, and `a_backup_knows_how_far_its_copy_of_the_clock_may_lag`.

## Cost

A backup refuses such a key up to a round trip sooner.

## Attack

In [the runs of B109](109-slow-link-ends-lock-early.md#attack), every node was read throughout. None showed a key more than 1.65 s past its deadline. No disk was stalled there.
