# B416: one start of a 0.2 node erases every zone

Found by a tester of the operator's tools, on 0.3.0, after its review.

## How it showed

One of four nodes was started with 0.2 on an empty folder for 3 s. Afterwards no member had a zone, and a zone that was cut off acknowledged 10 of 10 writes.

## Cause

0.2 reads the metadata, and its start writes that back without the fields that it does not know. The other nodes adopted the result, and name their zones only when they start.

## Fix

A process keeps its zone for life, so a node sees when zones have been dropped, by its last value or the copy on its disk. It puts them back, and the primary writes that to the coordinator.
The placement is put back by the primary, which alone changes it, or by a node that has the version just before. Otherwise it might be old, which would not be safe to elect by.

So one case is left. If 0.2 starts twice while there is no primary, and no node reads the value in between, the zones come back into force only once a backup in another zone has caught up. `status` says so meanwhile.

## Rejected

- A format number that 0.2 refuses. 0.3.0 would refuse it too, which ends rolling back.
- Spelling the JSON so that only 0.3.0 can read it. That would rest on an accident of its parser, and any node of 0.3.0 would undo it.

## Test

A story in the simulator's `zones.rs`, which fails with `ForgetZones`. The tester's script runs the real 0.2.0.

## Cost

None.
