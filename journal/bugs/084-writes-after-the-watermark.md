# B84: two old disks lose the writes after the last watermark

Found in the work on B2.

## How it showed
A write was acknowledged while the coordinator was down, and both disks were put back to before it. The cluster served without it, and said nothing.

## Cause
Nothing but those two disks knew of it. This is what remains of B2.

## Fix
None is possible. Having every node save what it has heard of the others' disks narrowed it. [B2's journal](002-two-old-disks.md#what-remains) shows why it cannot be closed without a third durable record before each acknowledgement.

## Test
`tests/bugs/data_loss/old_disks_lose_writes_after_watermark.py`, which is expected to fail.

## Narrowed
Folders that are put back from file copies are now noticed: [the decision](../decisions/copied-folders.md), which also proves that the rest cannot be.
The script's `files` case passes, and failed on `c0f0f06`. Without `files` it stages a block-level rollback, and still shows the bug.
