# B570: watermarks go to another etcd, and count as witnesses

Found by a tester of [the witness](../decisions/witness.md). 0.3.0 has it too.

## How it showed
One endpoint was another etcd's. After a restart of the right one, all watermarks went to the wrong one. Two old disks then lost a write silently.

## Cause
A read settles for a foreign answer if there is no other, and keeps that connection. The watermark's client never read again while its writes succeeded.

## Fix
The write counts only if its transaction finds the cluster's value, in the etcd where that was last read. Otherwise it fails, and the connection is dropped. The other etcd may still get a stray key.
A nested transaction would avoid that, and was tried first. With it, `status` no longer missed the watermark of a user who may not write it. etcd 3.4 seems not to check rights there, so that was dropped.

## Test
`watermarks_go_to_other_etcd.py`, which failed without the fix.

## Cost
An etcd that has lost its data is no witness until `recover` has run. Speed: one more look-up in etcd, not measured.
