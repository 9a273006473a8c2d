# B562: with 0.3.0's importer, the primary deletes a key that a client has written

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

0.3.0 followed into a new primary. A client and the source each added a field to a hash of 100. It was left with one, and the exit code was 0.

## Cause

A block that did not say its rules counted as a load with `--replace`, and the primary deleted others' keys before each of its commands.

## Fix

It deletes a key only in a block that has `IMPORT FOLLOW`. A load starts each key with a command that replaces it anyway.

**Cost.** None.

## Test

`a_block_that_does_not_say_that_it_follows_deletes_nothing_by_itself`, which was seen to fail without the fix.
