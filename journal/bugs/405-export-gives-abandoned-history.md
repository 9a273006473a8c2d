# B405: an export from a node that awaited its copy had the history that was given up

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

After `accept-loss`, a hung node woke and began to take a copy. An export from it exited with 0, had a write that was given up, and lacked one that had been acknowledged since.

## Cause

It waited only for a checkpoint at or beyond the position that the primary had marked. The abandoned history was longer, so its checkpoint passed at once.

## Fix

The checkpoint must also be of the mark's epoch or a later one, with the id that the metadata has for that epoch. So the export waits for the copy, or fails after two minutes.

## Test

`export_gives_abandoned_history.py`.

## Cost

None.
