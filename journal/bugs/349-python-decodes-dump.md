# B349: `dump`, `bitfield` and `register_script` raised

Found by a tester of clients, in the review of 0.3.0.

## How it showed

With `decode_responses=True`, `dump` raised `UnicodeDecodeError` after its block had run. `bitfield` raised `ValueError`, and `register_script` `AttributeError`.

## Cause

`Node.parse` ignored redis-py's `NEVER_DECODE`. And a session called each of redis-py's methods on a new block, and took the result for that block.

## Fix

The option is heeded. The methods are bound to the session itself, so helper objects call back into it. A registered script is sent with `EVAL`.

## Test

`tests/bugs/clients/python_decodes_dump.py`, and `test_methods_that_are_no_plain_commands` in the package's tests. Both fail on 0.3.0's package.

## On the way

redis-py's own `Script` cannot be used. After `NOSCRIPT` it would take a `Result` for the digest, and in a block the error comes only once the other commands have run.

## Cost

A registered script's text goes with each call.
