# B310: a waiter is served from its second key, though both were filled together

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it shows

`BLPOP urgent` and then `BLPOP urgent bulk` waited. One transaction pushed one job to `bulk` and two to `urgent`. The second waiter got the one from `bulk`.

## Cause

A waiter got a turn for any due key at which it was first, even if it was second at an earlier one. By reading, a command that had just arrived passed over such a key too.

## Fix

[One decision](../decisions/a-turn-for-all-keys.md) has the design.

## Test

`waiter_served_from_later_key.py`. In `crates/abreast/tests/contract/blocking.rs`, `a_waiter_gets_its_first_key_even_from_behind_another_waiter` has lists, sorted sets and groups, and `a_newcomer_waits_for_the_rest_of_its_first_key_however_short_its_timeout` has the newcomer. All fail on 0.3.0.

## Cost

A timeout can come up to 1 s late, if an earlier waiter's turn takes that long.
