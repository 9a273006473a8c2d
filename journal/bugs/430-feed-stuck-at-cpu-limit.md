# B430: with a low `--max-cpu-ms`, a consumer that has fallen behind is refused for ever

Found by a tester of clients and connectors, in the first tests after the review of 0.3.0.

## How it shows

With a limit of 100 ms and 600,000 records of other keys ahead, `CHANGES … MATCH` got `-ERR too much work` each time, on every node.

## Cause

A page ended only at 256 MiB of log, which takes about 2 s to read. Running out of CPU time threw the progress away.

## Fix

A page also ends, after any record, once a third of the limit has passed. That is by the wall clock, which is cheap to read and never behind the CPU's.

## What failed or was rejected

Exempting the first record. A slow pattern on a record of millions of keys would then have no limit. So a single record that takes longer than the limit to list is still refused.

## Test

`tests/bugs/clients/feed_stuck_at_cpu_limit.py`, which fails on 0.3.0.

## Cost

One reading of the clock for each record. Not measured.
