# B403: a group that is left out gives its consumers to the one before

**Found by:** A tester of import and export, by reading, in the review of 0.3.0. The test below first showed it.

## How it showed

A group with a name of 2,000 bytes was named as not copied. Its consumer then owned the pending entry of another group's consumer.

## Cause

Each part of a stream was left out by itself, and a consumer was added to the last group that had been written.

## Fix

A group's consumers are left out with it.

**Cost.** None is expected. Not measured.

## Test

- `sources::the_consumers_of_a_group_that_is_left_out_do_not_join_another`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
