# B580: after `recover`, the cluster takes its own new epoch for a clone's

Found by a tester of the fixes to elections and recovery.

## How it showed

etcd was lost, and one of two nodes was emptied. The other was elected, and restarted while its peer still copied the data. There was then no primary without `accept-loss --unchecked`.

## Cause

B88's fix compared the last epoch of the best log only with the recovered copy and with other logs. This one was newer than both.

## Fix

An epoch that the value itself has on record is this cluster's.

## Test

`tests/bugs/data_loss/own_new_epoch_counts_as_clones.py`. Its finder saw it fail three times on the build before the fix.

## Cost

None.
