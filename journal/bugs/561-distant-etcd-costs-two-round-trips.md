# B561: a distant etcd costs each write two round trips

Found by a tester of [the witness](../decisions/witness.md), which caused it.

## How it showed
Two nodes had etcd 0.12 s away. A lone client's writes took 2.1 round trips.

## Cause
The primary asks again for a watermark after 0.1 s, in case it has failed. The driver sent that repeat after the first had landed, and the next write waited behind it.
By reading, the watermark of each second could also replace a higher one that was waiting, which would hold writes up for 0.1 s.

## Fix
The driver keeps the highest that was asked for, and drops a request that the watermark under way has met.

## Test
`distant_etcd_costs_two_round_trips.py`, which failed without the fix. The sibling has no test.

## Cost
None.
