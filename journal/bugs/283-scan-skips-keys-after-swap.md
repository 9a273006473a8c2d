# B283: a `SCAN` across `SWAPDB` skips a quarter of the keys

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

Half way through a scan, its database is reloaded atomically with the same names, by `SWAPDB` or by a block with a flush. The scan misses about 500 of 2,000.

## Cause

A cursor is the hash of a stored key, which includes its space's prefix. So another space has another order.

## Fix

`SCAN` stops only at cursors whose low eight bits are its space's *mark*, which is the space's number modulo 256. It takes a cursor with another mark for the start.
A cursor still means its exact place, so 0.3 can go on from one. A flush takes a space below 256 if any is free, and never one with the mark of a space in use.

Two spaces share a mark only once about 240 flushed ones await deletion at the same time. To mislead a scan, its database must then also move twice or more between two steps, and land on the same mark.

| rejected | why |
| --- | --- |
| Hash the name without its prefix | It is the whole cure, but moves every stored key outside database 0. |
| Put the space above the cursor's 32 bits | The manual promises cursors below 2^32. |
| Overwrite the low bits with the mark | A cursor would mean another place to 0.3, during a rolling upgrade. |
| Refuse the old cursor | No client's scan loop expects an error. |

## Test

`scan_skips_keys_after_swap.py`, and `a_scan_lists_every_name_that_stays_through_a_reload_of_its_database` in the contract's tests.

## Cost

A scan starts again at each move of its database. That led to [B423](423-scan-never-ends-among-swaps.md) and [B424](424-scan-never-ends-in-mixed-cluster.md).
A step lists one more key than it returns. There are 2^24 places to stop at, so with 2 billion keys a page has at least about 120. Not measured.
