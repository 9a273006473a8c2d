# B86: two old disks go unnoticed when the value is made anew too

Found in the work on B4.

## How it showed
The coordinator lost its value, two disks were put back, and the third node had stopped before they were copied. The cluster served without their later writes, and said nothing.

## Cause
The floor and the watermark went with the value. This is what remains of B4.

## Fix
None is possible. The third node now notices if it had heard of later states of those disks. If it had not, no record of those writes is left anywhere, and the state is that of a cluster that never took them.

## Test
`tests/bugs/data_loss/old_disks_after_remade_value.py`, which failed until the last section.

## Narrowed
As [B84](084-writes-after-the-watermark.md#narrowed): file copies are noticed, and the script's `files` case passes. A block-level rollback still shows the bug.

## A third record
A third member that keeps up now has each write before it is acknowledged ([the decision](../decisions/witness.md)), and the first election after `recover` hears it.
What stays open is the script's own scene, in which that member was down. The coordinator was then the witness, so all three records are gone.
To stop for that would stop every recovery of a cluster that was down to two nodes.

## The last attempts
Three more rules were built. Each broke a promise, and none both took the write and kept it. [The decision](../decisions/witness.md#the-proof) has them, with the proof that no rule can.

## Under the fault model

It is mended, though nothing detects it: all three records are gone. By [the fault model](../decisions/fault-model.md), a recovered value asks the operator whether a disk was put back, before it elects anybody.
The script asserts that question, and that the write is there on the real disks. It fails on `9608effa`, which serves the old value.
