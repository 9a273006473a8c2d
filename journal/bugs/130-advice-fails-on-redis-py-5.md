# B130: the advised `transaction` applied a block twice with redis-py 5

Found by a tester, in the attack on [B105](105-redis-py-repeats-watched-block.md).

## How it showed

B105's script, with redis-py 5.2.1: three writes were applied twice at the third kill.

## Cause

The function knew a broken connection by the words "occurred while watching". Version 5 says "occurred on while watching", and the page names no version.

## Fix

It looks for "while watching".

## Test

`tests/bugs/clients/redis_py_transaction_applies_twice.py wording` gives the function that version's error, and fails without the fix. The whole script was run by hand with 5.2.1.

## Attack

The whole script passed with redis-py 4.6.0 and 6.4.0. In those and in 5.0.8, every `WatchError` of the synchronous client but a true conflict's has the words "while watching". Nothing was found.
