# B747: a block with a hot key is refused at half the usual length of reply

Found by reading. [Running a large block's busy keys last](../decisions/large-writes-among-hot-keys.md) had caused it.

## How it showed

On the smallest budget, a transaction with 150 `GET`s of 1 MiB and an `INCR` of a key that others kept writing got `-ERR too much data for one request`. Without those others, 220 were answered. Nothing was written.

## Cause

The replies of commands that run ahead of their turn are kept aside, and then copied into the block's. So they counted twice.

## Fix

A block that is refused for its size after such a run tries once more, with all its keys at once. That is the retry which blocks already had for commands that may rewrite a collection.

## Test

`a_block_with_a_hot_key_may_have_as_long_a_reply_as_any` in `contract/memory.rs`. A script with the same scene failed before the fix, and passed before the change that caused it.

## Cost

Such a block runs twice, and holds its hot key for all of the second run.
