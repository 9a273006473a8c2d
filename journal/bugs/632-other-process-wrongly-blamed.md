# B632: a node halts and blames another process, though none has started

Two testers' lead, reproduced by a fixer in the simulator. One saw it on 0.3.0.

## How it showed

After members were removed and added again, or etcd was restored, nodes exited with "another process has started under this node's name".

## Cause

That was said whenever the value did not name the running process. It may name none, if the member was added again, or an earlier one, if the coordinator has lost the node's start.

## Fix

A node that was removed and added again says so. It still exits, since the name may be meant for another machine. One whose start was lost restarts in place, as in [B591](591-halting-node-ends-the-wait.md).

## Test

Two stories in `sim/tests/sim/rollbacks.rs`. That of the lost start fails under `AdoptFork`. The other asks for the new message, and was not run without it.
