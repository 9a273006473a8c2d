# B79: the refusal of 0.1's data advised a command that does not exist

Found by the review of a240445.

## How it showed

The message, and two documents, named `abreast import` (`tests/bugs/data_loss/refusal_names_missing_import.py`).

## Cause

That command was planned and never built.

## Fix

They name `abreast import` (at first a script), which copies each key and its deadline with ordinary Redis commands.

## Test

`the_script_that_copies_keys_brings_over_every_type_and_deadline`, in `crates/abreast/tests/clients/main.rs`, follows the advice between two clusters.
The tests in `contract/old_formats.rs` expect the new message, where they expected the old.

## Cost

None.

## What remains

The script is slow, and writes
must be stopped meanwhile. The program still calls itself 0.1.0.

## Attack

0.1 was built from commit 87d78cd, and 1,519 keys were copied from a cluster of it, twice, and compared: every type, small and large, binary and empty names, infinite scores and deadlines.
The first try failed on a list of 100 MB, since a page of 500 members was more than one write may have. The script now writes about 1 MiB at a time, and asks for
shorter pages if one is refused. Then all were equal, a list of 400 MB too. Its test has such a list, and failed before. This build refused 0.1's folder with the new message.
The test in `old_formats.rs` is as strict as before: only the words that it expects changed.
