# B582: a member that has lost data can count as a check on a rolled-back etcd

Found by a tester of the fixes to elections and recovery. It is open.

## How it showed

etcd went back to a sync set of a and b, after writes on a and c. a was emptied, and c came back on an old file copy, which it noticed. The cluster served old data at once. So it did if c was empty, and had not yet started at the snapshot.

## Cause

`unheard` in touch.rs ignores a copied folder outside the sync set. It also believes the doubted value about who has never had data.

## Fix

None has been tried: it was found too late to test one. Reports could say that a folder may be old. Doubting a newcomer would stop a cluster that loses a disk just after `member add`.

## Test

`tests/bugs/data_loss/known_lost_disk_counts_as_heard.py`, which is expected to fail.
