# B358: while etcd takes no changes, a backup that was briefly silent never counts again

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

etcd was at its quota. One backup was paused for 2 s and caught up, and then the other was killed. Writes got `NOREPLICAS`, though two nodes were healthy.

## Cause

Every failed swap had an unknown outcome. So the backup that it was to drop stayed in doubt until a later version was seen, and none could come.

## Fix

The driver tells the state machine when a swap is *void*: it was never sent, or the coordinator has finished with it and a later read shows the old version. That read is needed, since etcd may apply a request and still answer that it is full.
A void swap takes back only the doubts that it raised itself.

A swap that was sent and never answered still leaves its doubt, and must: if it lands, an election may do without that backup. The primary's `status` names such a backup.

## Test

`full_etcd_disowns_backup.py`, and two stories in the simulator's `coordinator.rs`. The second loses a write with `ForgetEarlierDoubts`. The random seeds make void swaps too.

## Cost

One more read after a refused swap.
