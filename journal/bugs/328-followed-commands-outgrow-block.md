# B328: separate large writes are joined into a block that is refused for ever

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

Eight `SETBIT`s of 12 MB each ended the import, and every later run, with the limit of 64 MiB for a transaction.

## Cause

Commands were joined by their size on the wire, and any lasting refusal of a block was final.

## Fix

A block knows where the source's commands and transactions end, and the mark at each. If it is refused, it is sent again in those parts. Estimating what a command writes was rejected: for `ZUNIONSTORE` or `COPY` that depends on the data.

**Cost.** The first form encoded a mark for each command, which took the importer from 1.0 to 2.5 s of CPU time for two million `INCR`s. So a part's mark is worked out only when a block is divided. See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/followed_commands_outgrow_block.py`
- `commands::separate_writes_that_are_too_large_together_are_applied_once_each`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
