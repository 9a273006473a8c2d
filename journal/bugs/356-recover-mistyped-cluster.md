# B356: `recover` with a mistyped name stops the healthy cluster

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

One backup had a typo in its cluster's name. `recover` exited with 0, and once that node ran, the two others restarted several times a second. With the typo corrected, it halted them all.

## Cause

1. `recover` took any absent key for lost metadata.
2. A node obeyed a dismissal that came from a peer, though its own coordinator knew nothing of it.
3. The node noted the recovered value's high epoch, which later passed for proof that the real metadata was old.

## Fix

1. `coordinator.json` records the cluster's name, and `recover` refuses another without `--force`.
2. A node takes a peer's value only if it names this very process. For any other it reads its own coordinator. That covers a removal and a twin too.
3. A recovered value is not noted as seen until it has had an election.

The last two make the mistake harmless where the first cannot catch it: with `--force`, a wrong address, or a folder that 0.3.0 last used.
A member that is heard from under its old process also counts as not gone, so no loss can be accepted on the stray value while it runs.

## Rejected

Refusing to start a node under another name than its folder's. That would break moving a `file://` coordinator.

## Test

`recover_mistyped_cluster.py` and `another_name_than_the_clusters_takes_force`. The simulator's `coordinator.rs` fails with either `HaltOnHearsay` or `WitnessUnusedRecovery`. The guard on accepting a loss has no test of its own.

## Cost

A removed or superseded process that cannot reach etcd runs on until it can, fenced as any node that is cut off. `coordinator.json` has one more field, outside its checksum, which 0.3.0 ignores.
