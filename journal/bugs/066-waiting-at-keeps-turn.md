# B66: a waiting `AT` kept the turn at the reserve

Found by the review of a240445.

## How it showed

`tests/bugs/memory/waiting_at_blocks_large_requests.py`: a connection that held no memory got every other large request refused.

## Cause

A connection that had read ahead kept its turn until all its input was answered, whatever it held.

## Fix

B67's rule: the turn is kept only while the connection needs the reserve, and that is judged at every pause. One that does need it during an `AT`,
a `WAIT` or an operator's command counts as idle, and is evicted if others wait. No turn may hold up others for over 20 s.

## Test

`a_waiting_request_keeps_no_turn_at_the_reserve` in `crates/abreast/tests/contract/answers.rs`, which fails without the fix, and
`no_turn_holds_up_others_until_they_are_refused` in `crates/budget/tests/budget.rs`.

## Cost

See B67.

## Attack

A `WAIT` for ever in place of the `AT`, with and without 30,000 requests behind it, kept no turn: another client's `GET` of 60 MB took under a second. A hog with a block of 60 MB that sent a small request every 0.3 s was evicted within 4 s. It held.
