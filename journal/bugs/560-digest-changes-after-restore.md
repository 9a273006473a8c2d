# B560: `verify` differs from a restore's digest, though no client has written

Found by a comparison of the manual with that of 0.3.0. The fix of [B338](338-restore-counts-flushed-keys.md) had added this to the promise as an exception.

## How it showed

An archive is restored to a point just after a flush that deletes in the background. Two seconds after the new cluster has started, `verify` prints another digest. No client can see a difference in the data, and the restore says that this will happen.

## Cause

The digest covers all that is stored, and the new primary goes on deleting the flushed keys. By reading, forgetting an idle client of `ONCE` changes it too.

## Fix

**It is open,** and the promise has its old words back. No fix was built, for lack of time.

## Test

`tests/bugs/archives/restore_counts_flushed_keys.py digest`, which is expected to fail.

## On the way

These were weighed by reading.

| option | verdict |
| --- | --- |
| the restore deletes those keys | the data would not be the archive's, against P71 |
| the digest leaves them out | it would not be 0.3's, so it needs a format level, and every archive's digest would change |
| no primary sweeps until a client has written in its epoch | a full disk takes no write, so after a failover it would never get its room back |
| a restored cluster does not sweep until a client has written, or its disk is full | the one to try. The metadata must record the restore, and the primary must clear that at the first write |
