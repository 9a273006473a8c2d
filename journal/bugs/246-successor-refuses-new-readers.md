# B246: in a slow failover the successor refuses new connections' reads

Found by a tester's runs of `promise_check.py`: `serving` failed after `distant_backup` with seeds 801 and 806. No answer is wrong.

## How it shows

One backup is behind a slow link, and the primary is killed. From 0.9 s after the kill until its promotion, 0.23 and 0.56 s later, the successor answered `TRYAGAIN` to all 31 reads on new connections.
It served all 201 on older ones. That breaks P37. In a quick failover it lasts some milliseconds.

## Cause

It is the cost of [B149](149-promoted-node-serves-write-port.md)'s fix. After 0.9 s the Sentinels name a leader that is not yet promoted. That node cannot tell a backup's reader from the primary's client, so `may_be_sought` has it refuse both.

## Fix

The Sentinels name the last primary that is known to have *served*, and never a leader that has only been elected. So the successor has nobody to turn away.
Reports pass that name on, so a node that cannot reach the new primary learns of it too. The old primary turns new clients away until every node in touch has.

Naming a leader once it has *taken office* would need no new field. But another node can read that from the coordinator before the leader has the answer to its own swap, which is B149 again.
Answering nil during the election would break the rule that there is always a master.

## Tests

`tests/bugs/failover/successor_refuses_new_readers.py` slows the syncs in place of a link.
B149's `named_leader_serves_masters_readers.py` took an early naming as the sign that its fault had worked. It now checks that it was answered while a leader was elected and not serving.
