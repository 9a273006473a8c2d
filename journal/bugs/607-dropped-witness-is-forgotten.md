# B607: the sync set drops the only witness of earlier writes

A tester of the witness read it in the code, and a developer reproduced it.

## How it showed

The coordinator took swaps but no watermark, as etcd does for a user without the cluster's prefix. A third node witnessed a write, and died. Both other disks later went back, and the cluster served without that write.

## Cause

A backup leaves only once its writes have another witness, or the primary has stopped waiting for one. In the second case nothing took its place, and no election waited for it any more.

## Fix

That swap is itself a write to the coordinator, so it carries the committed position, as `saved`. Elections treat that as they do the watermark. Every node's copy of the value has it, so `recover` keeps it too.

Keeping the backup in the sync set was rejected: the cluster could then not survive the next failure.

## Test

`tests/bugs/data_loss/dropped_witness_is_forgotten.py`, which fails without the fix. In the simulator, `DropLastWitness` loses a write in `if_no_other_comes_the_swap_that_drops_it_is_their_witness` on every seed.

## Cost

One optional field, which is absent while writes have witnesses. A node of 0.3.0 ignores it, and drops it when it changes the value.

## Under the fault model

By [the fault model](../decisions/fault-model.md), a primary never stops waiting for a witness, so it never drops the only one, and nothing sets `saved` any more.
The script asserts that the later write is refused, that the old disks do not serve, and that c gives the first write back.
