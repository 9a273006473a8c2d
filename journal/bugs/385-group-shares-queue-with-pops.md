# B385: a group named `list` is never woken behind a `BLPOP`

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it shows

A `BLPOP` waited for a key that then became a stream. An `XREADGROUP` of its group `list` was still waiting 5 s after an `XADD`.

## Cause

Pops were labelled with their type's name, and consumers with their group's. So the two shared a queue, and the pop at its head ended each turn in vain.

## Fix

A group's label starts with `stream:`.

## Test

`waiter_never_woken.py`, and `a_group_that_is_named_like_a_type_has_its_own_queue` in `crates/abreast/tests/contract/blocking.rs`, which also has `zset`. Both fail on 0.3.0.

## Cost

None.
