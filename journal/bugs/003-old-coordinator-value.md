# B3: an older value of the same epoch was accepted

Found by the review of a240445.

## How it showed
`tests/bugs/data_loss/old_coordinator_value_loses_writes.py`. The coordinator was put back to a value with an earlier sync set, and one disk was lost. A node that had long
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
In `crates/sim/tests/sim/losses.rs`: `a_node_that_has_seen_a_later_value_halts_and_the_others_say_why` and `nodes_that_come_back_to_a_fork_keep_their_writes_and_stop_it`, which lose saved
writes on every seed under `Weakening::CompareOnlyEpochs` and `YieldCommitted`. `a_node_halts_on_an_older_value_…` in `crates/abreast/tests/contract/losses.rs` runs real processes, and the
recipe afterwards. `cluster/crash_tests/folder.rs` covers the file.

## Cost
One small file is replaced once a second while the log grows, and at each change of the value. Folders and values without the new parts still open. Speed: not measured.

## What remains
Nodes that know no better serve old data until one that does returns: [B85](085-unaware-nodes.md).
If an operator then makes the value anew without emptying their folders, as `status` says to, the longer of the two histories wins.
A loss that was accepted under a240445 is not on record. By reading, a node that held those writes and first returns after the upgrade dissents, until its folder is emptied.

## Attack
Two ways in were left, and are closed.
- A node of a later epoch halted, but a cluster that had gone on from the old value kept serving. An entry in `outdated_by` now stops it, as a dissent does. So a misplaced folder of a later epoch stops it too, until it is emptied.
  `accept-loss` then uses up the epochs that the halted nodes had seen, so that they start, and do not stop it again.
- If the others had used its epoch again, it moved the acknowledged writes to `kept/` and joined. Its folder differs from a fork's in one thing: the member has started on no other since.
  So each start leaves a random id in the value and in `seen.json`, and a folder that has the value's id halts with its data in place.

Tests: `a_node_of_an_epoch_that_the_value_never_knew_…` in the simulator, which catches `ServeOnOldValue`, and two in `contract/losses.rs`. `tests/bugs/data_loss/unaware_nodes_serve_old_value.py epoch` showed the second before the change.
The value gains `start_id`; one without it still opens.

A second review looked for false alarms on real processes. None came from a restore with stale folders beside it, from `accept-loss` and the holders' return, from the recipe for a lost value once or twice after that,
or from a member that was removed and added again with its own, an empty or an older folder.
One came, as foreseen above: a node with checkpointed writes that were given up under a240445 stopped the upgraded cluster. `accept-loss` ended that, and the later writes stayed.
It is left so, since nothing tells that loss from one that nobody accepted. `docs/operations.md` says what to do.
