# B501: a node outlives an `abreast up` that is killed as it starts

Found by a tester of deployments, as a lead in the review of 0.3.0.

## How it showed

`up` got SIGKILL just after it had started a node. The node ran on unseen, and held its ports and its folder.

## Cause

A node asked the kernel for a signal at its parent's death only if `up` was still its parent.

## Fix

It asks first, and then stops if its parent is no longer the one that started it.

## Test

`tests/bugs/operations/killed_up_leaves_nodes.py`, which fails on the build before the fix.

## Cost

None.
