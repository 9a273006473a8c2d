# B118: a primary whose store alone is slow keeps its role

Open.

## How it showed

A review of what [B33](bug-33-hung-store.md) had left. Each write to the primary's store takes 0.3 s, while its log is quick (`tests/bugs/primary_with_failing_store_stays.py slow`).
Writes go on with no gap, but at a fifth of their pace, beside three healthy backups. `abreast switchover` ends it.

## Cause

A slow disk is judged by the log's syncs, and a store only by whether it stands still.

## Fix

Not tried. That the primary holds back writes for its store is not enough, since a healthy one does so under the heaviest load, and the role would go round.
The engine would have to time its writes, and the nodes compare those times as they do their syncs.

## Test

The script, which is expected to fail.

## Cost

None.
