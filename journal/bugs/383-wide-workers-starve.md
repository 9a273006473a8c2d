# B383: workers that wait for the same 4,000 lists almost stop

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it shows

Four workers looped on a `BLPOP` of 4,000 lists. Five seconds after the last of 150 jobs was pushed, about 120 had reached nobody.

## Cause

If any command on the node left a key to others during a worker's first attempt, all that worker's queues became due. Each was a turn, and each turn locked all 4,000 keys.

## Fix

One turn covers all of a waiter's keys, and an attempt says itself which key it left to others. [One decision](../decisions/a-turn-for-all-keys.md) has the design.

## Test

`wide_workers_starve.py`, which fails on 0.3.0.

## Cost

That of the decision.
