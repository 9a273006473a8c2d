# B556: a lost machine stalls writes, and leaves them with no witness

Found by a tester of [the witness](../decisions/witness.md). The stall was new with that fix.

## How it showed
Three machines each ran a node and a member of etcd, and a backup's was cut off. Writes stopped for 0.5 s, and then had no witness for 1.5 s, though etcd kept its leader. Two old disks lost them silently.
An endpoint that was only slow was never left, so every write took 0.4 s or had no witness.

## Cause
A watermark went only to the endpoint that had answered last, and waited 2 s for it.

## Fix
It does no harm twice. After 100 ms a hedged read finds an endpoint that answers, and it is sent there too.
To send it straight to the next endpoint was rejected, since a mistyped one may be another etcd's.

## Test
`lost_machine_leaves_no_witness.py`, which lost 1,852 writes without the fix. The tester saw `slow_etcd_member_is_never_left.py` fail.

## Cost
An etcd that takes over 100 ms gets a read and a repeat, and a few more at growing intervals.
