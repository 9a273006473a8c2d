# B177: one block took a node of 256 MiB to 2 GiB

Found by a tester. The mend of [B104](104-block-of-millions.md) caused it.

## How it showed
After 1.1 million `PING`s, a block had a `SET` and 30,000 `EXISTS` of 5,000 keys. It was queued in 44 MiB. `EXEC` took the primary to 2,078 MiB, and 28 to 47 s, though a watched key had changed.

## Cause
A slow write that reserves its keys listed 8 bytes for each that it named, repeats too, outside the budget. Only the size of the queue bounded that, and compression made the bound sixteen times looser.
The passes over a block's keys are not held to `--max-cpu-ms` either.

## Fix
The list drops repeats as it grows, and ends at 64 MiB. A write that names more holds back all other writers instead. Charging the list would have refused full records that are taken now.

A block is also compressed only up to 32 million arguments, which is more than any block in B104 has. So it can name only that many more keys than before B104, which bounds those passes.

## Test
`a_list_of_hashes_keeps_each_and_is_bounded_however_many_are_named` in `store/src/txn/reservations.rs`, and `tests/bugs/memory/compressed_block_outgrows_memory.py`, whose block is now refused at under 600 MiB.

## Cost
Other writes may wait for a slow write that names over six million different keys. A list of over 65,536 is sorted again each time that it fills.

## Attack
It held against a tester. Nine blocks of up to 8.6 million keys were isolated from 8,149 transactions. Others waited for up to 6.5 s.
