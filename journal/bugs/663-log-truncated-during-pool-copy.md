# B663: A log that is truncated while a deleted pool is being put back loses writes

Found by a tester of the later fixes to lost files.

## How it showed

On every node, `store/pool` was deleted, and the log truncated within about a second. Acknowledged writes were lost in 2 runs of 4, and the cluster stopped and said so. `2db40dcb` loses them too.

## Cause

It is B650 in the other order. That fix waits for a whole log before the pool is copied, and the truncation comes after that.

## Fix

The store goes on in the copy, so nothing restarts and memory keeps the writes. Whatever changes the pool waits during the copy, and reads find their handles through an `ArcSwap`.
A second look at the log after the copy would only have narrowed the window, since the restart itself takes time.

B650's wait and B642's rule that the pool and the runs must fit together are gone with the restart. So are two leads: a second copy after a manifest that could not be saved, and a stale count of lost runs.

## Test

`stop_gives_up_on_lost_files.py copying` slows the copy, and lost the writes on the build before. `log_truncated_during_pool_copy.py` is the finder's race, which showed in 1 run of 3.
`pool_is_deleted_under_load.py` guards the new code: no write may miss the copy.

## Cost

One load of an `ArcSwap` for each read of the pool, and a shared lock for each write, both beside a system call. Not measured. Merges now wait for the copy, as checkpoints did.
