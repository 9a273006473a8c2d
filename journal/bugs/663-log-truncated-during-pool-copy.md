# B663: A log that is truncated while a deleted pool is being put back loses writes

Found by a tester of the later fixes to lost files. It is open.

## How it showed

On every node, `store/pool` was deleted, and the log truncated within about a second. Acknowledged writes were lost in 2 runs of 4, and the cluster stopped and said so. `2db40dcb` loses them too.

## Cause

It is B650 in the other order. That fix waits for a whole log before the pool is copied, and the truncation comes after that.

## Fix

None has been tried: it was found too late to test one.

## Test

`tests/bugs/storage/log_truncated_during_pool_copy.py`, which is expected to fail. It is a race, and showed in 1 run of 3.
