# B451: the importer refuses nodes of 0.3.0

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A plain import into such a cluster failed at once. Through a new backup with an old primary, it waited, and gave a wrong reason.

## Cause

The fix of [B311](311-import-flushes-other-cluster.md) required the cluster's id.

## Fix

A node with no id is known by its members' names and addresses. With such a primary an import takes others' writes as unknown, so it never resumes. `--follow` is refused before it writes, since nothing could show that its copy is whole. 0.3.0's own program can do that.

**Cost.** Two clusters of 0.3.0 with the same names and peer addresses are not told apart. Not measured.

## Test

The tester's script needs 0.3.0's program, which CI lacks. It failed before the fix, and passes.
