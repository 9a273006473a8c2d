# B429: a consumer's connection to the primary is served `CHANGES` by a backup

Found by a tester of clients and connectors, in the first tests after the review of 0.3.0.

## How it shows

After a switchover, the former primary was 0.3 s behind. It told a consumer that it had caught up, 10 times of 10, without a write that had been acknowledged.

## Cause

`CHANGES` does not go through the runner of data commands. So it neither marked its connection as the primary's, nor asked whether it was misplaced.

## Fix

It does both.

## Test

`tests/bugs/clients/feed_stays_on_old_primary.py`, which fails on 0.3.0.

## Cost

A consumer on the primary has to reconnect after a switchover, like any other client.
