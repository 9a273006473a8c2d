# B3: an older value of the same epoch was accepted

## How it showed
`tests/bugs/old_coordinator_value_loses_writes.py`. The coordinator was put back to a value with an earlier sync set, and one disk was lost. A node that had long
been away was elected, and two sound nodes cut 1,000 acknowledged writes.

## Cause
A starting node compared only its log's epoch with the coordinator's. And a follower gave up whatever its leader lacked, since nothing told an accepted loss from any other.

## Fix
In `replication/node/evidence.rs`:
- Each folder keeps `seen.json`: the epoch and version of the newest value, and the last committed record. A thread of its own writes it, so the fence does not wait.
- A node halts rather than start on a lower (epoch, version). A value that is made anew has a higher epoch, and passes.
- It first writes its name into the value (`outdated_by`). Halting alone is not enough: the old sync set may know no better, and each start raises the version until it passes.
  With that entry, restarted nodes elect nobody, and `status` says why. The entry goes with `accept-loss`, or when that member starts on another folder or is removed.
  It does not stop a cluster that is serving, since one misplaced folder would then do so.
- A node never cuts or installs over its committed record, unless the value has a later `accepted_loss`. If the floors show that a later primary wrote in its place, the node *dissents*:
  it follows nobody, and nobody leads while it runs. It stays up rather than halt, so that `status` can say why on every node, and `accept-loss` settles it with no restart.

## Test
In `crates/sim/tests/losses.rs`: `a_node_that_has_seen_a_later_value_halts_and_the_others_say_why` and `nodes_that_come_back_to_a_fork_keep_their_writes_and_stop_it`, which lose saved
writes on every seed under `Weakening::CompareOnlyEpochs` and `YieldCommitted`. `a_node_halts_on_an_older_value_…` in `crates/abreast/tests/contract/losses.rs` runs real processes, and the
recipe afterwards. `cluster/crash_tests/folder.rs` covers the file.

## Cost
One small file is replaced once a second while the log grows, and at each change of the value. Folders and values without the new parts still open. Speed: not measured.

## What remains
- If all of the old sync set start first, and none of them saw a later value, nothing can tell them so. They serve the old data until a node that knows better returns.
- If that node's writes are of an epoch that the old value never knew, its folder looks like that of a fork. It halts, and `status` says so, but the others go on serving. Once they
  have reached that epoch, its data goes to `kept/`.
