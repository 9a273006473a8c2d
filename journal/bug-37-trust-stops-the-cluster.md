# B37: `abreast trust PRIMARY` stopped all writes and reads

## How it showed

In `tests/bugs/trust_stops_the_cluster.py` both backups are condemned at once. The primary lost its lease until the first copy had arrived.

## Cause

A node had one stream from its leader. To get a copy it gave up the log, and so confirmed nothing and backed no lease.

## Fix

The copy has a stream of its own, beside the log (`replication/node/copy.rs`). The node stays in the sync set, and takes batches even while the copy is installed, if its log is kept.
It then opens a new stream for the log, as after any install, so that no late answer lets its reads go back. Granting rebuilds one at a time would not have helped a sole backup.

The receiver's log now grows during a copy, and it may have no room to keep it all. It then asks for another round, as the sender does for its own log.
`abreast backup` of such a node waits for the new store, which it used to do only because the old one stood still.

## Test

`sim/tests/rebuilds.rs`: `writes_go_on_while_every_backup_is_rebuilt_at_once`, with one to three backups. It catches the weakening `LeaveLogForCopy`, which is the old rule.
In the simulator an install that keeps the log now runs beside the syncs, in its random runs too.

`half_a_copy_is_deleted_once_its_sender_is_replaced` waited for the node to leave the sync set before its fault. That was this bug, and the wait is gone. What it checks is the same.

## Cost

A node that is being rebuilt saves and replays the log meanwhile, and replays it again into the copy. If its digests go on differing, the nodes go on auditing them until then. Not measured.
Protocol 7: the message `Copy`, the receipt `Outdated`, and `copying` in reports.

## What remains

A node that has no store, or that the log no longer reaches, still saves no writes until its copy has arrived. No test makes the receiver ask for another round.
