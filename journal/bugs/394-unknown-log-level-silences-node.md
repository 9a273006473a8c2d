# B394: `--log warning` turned the whole log off

Found by a tester of the operator's tasks, in the review of 0.3.0.

## How it showed

With JSON logs, a node then exited with 1 and printed nothing.

## Cause

The library takes an unknown word for a crate's name, and turns off every crate that a filter does not name.

## Fix

An unknown word is refused. Crates that are not named log at `info`. A fatal error that the filter would drop is printed plainly.

## Test

`tests/bugs/operations/unknown_log_level_silences_node.py`, which fails on 0.3.0. `no_slip_turns_the_log_off` has more spellings.

## Cost

A node with such a word does not start until it is corrected.
