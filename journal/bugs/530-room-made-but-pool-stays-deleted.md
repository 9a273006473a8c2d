# B530: a deleted pool stays deleted after room has been made for it

Found by a tester of archives and storage.

## How it showed

`store/pool` was deleted on both nodes, whose disks were too full for a copy. The operator made room, as the log and the manual said, and restarted them ten seconds later. Both had no store.

## Cause

Once the first attempt had failed, only a checkpoint tried again, and an idle node takes none.

## Fix

The engine's background work tries again as soon as there is room. The manual and the log say to stop the node only once `verify` passes.

## Test

`tests/bugs/storage/room_made_but_pool_stays_deleted.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.

## Cost

None.
