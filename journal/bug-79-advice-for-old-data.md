# B79: the refusal of 0.1's data advised a command that does not exist

## How it showed

The message, and two documents, named `abreast import` (`tests/bugs/refusal_names_missing_import.py`).

## Cause

That command was planned and never built.

## Fix

They name `scripts/copy-keys.py`, which copies each key and its deadline with ordinary Redis commands.

## Test

`the_script_that_copies_keys_brings_over_every_type_and_deadline`, in `crates/abreast/tests/clients/main.rs`, follows the advice between two clusters.
The tests in `contract/old_formats.rs` expect the new message, where they expected the old.

## Cost

None.

## What remains

The script has not been run against a build of 0.1, which needs RocksDB; it reads only with commands that 0.1's reference lists. It is slow, and writes
must be stopped meanwhile. The program still calls itself 0.1.0.
