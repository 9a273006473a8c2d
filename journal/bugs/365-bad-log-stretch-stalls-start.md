# B365: a stretch of bad sectors in an old log stalled a start for two minutes a mebibyte

Found by a tester of storage, on 0.3.0.

## How it showed

All nodes were killed, and 1 MiB of one node's log gave `EIO`, all behind its checkpoint. That node took 139 s to start, and the cluster waited for it.

## Cause

Even once one sector had been found bad, each further block had a pause of 0.5 s, and a probe with a sync.

## Fix

A block within 1 MiB of the last bad one needs no pause, if the disk itself gives the start of its file or of another between its two failures. So each block is still told from an outage.

## Rejected

One probe for the whole read. An outage that began in the middle would have all later blocks counted as lost.

## Test

`bad_log_stretch_stalls_start.py`.

## Cost

A block next to a bad one that would have been readable 0.5 s later counts as bad too.
