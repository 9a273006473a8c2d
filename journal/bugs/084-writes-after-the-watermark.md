# B84: two old disks lose the writes after the last watermark

Found in the work on B2.

## How it showed
A write was acknowledged while the coordinator was down, and both disks were put back to before it. The cluster served without it, and said nothing.

## Cause
Nothing but those two disks knew of it. This is what remains of B2.

## Fix
None is possible. Having every node save what it has heard of the others' disks narrowed it. [B2's journal](002-two-old-disks.md#what-remains) shows why it cannot be closed without a third durable record before each acknowledgement.

## Test
`tests/bugs/data_loss/old_disks_lose_writes_after_watermark.py`, which failed until the last section.

## Narrowed
Folders that are put back from file copies are now noticed: [the decision](../decisions/copied-folders.md), which also proves that the rest cannot be.
The script's `files` case passes, and failed on `c0f0f06`. Without `files` it stages a block-level rollback, and still shows the bug.

## A third record
Each write now waits for [a witness](../decisions/witness.md): a second backup, or else the coordinator. Two old disks then give the write back, or stop the cluster.
`old_disks_have_a_witness.py` lost the write in all four scenes without that. The decision has the costs, and what was rejected.

What stays open is the first script's own scene: only two nodes answer, and the coordinator does not. Such a cluster is promised to take writes, and has nowhere to put a third record. `status` says so meanwhile.
A tester also showed that a primary which wrote its value back after a restore left the old watermark. It raises that too (`restored_coordinator_keeps_old_watermark.py`).

## The last attempts
Three more rules were built. Each broke a promise, and none both took the write and kept it. [The decision](../decisions/witness.md#the-proof) has them, with the proof that no rule can.

## Under the fault model

It is mended. The proof rested on the promise that two nodes take writes without the coordinator, and [the fault model](../decisions/fault-model.md) gives that promise up: a write with no witness is refused.
The script now asserts that refusal and its reason, that two old disks stop the cluster once the write has been saved, and that the real disks bring it back. It fails on `9608effa`, which acknowledges the write.
