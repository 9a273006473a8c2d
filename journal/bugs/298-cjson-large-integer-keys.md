# B298: `cjson.encode` failed on integer keys from 2^31

Found by a tester of commands, in the review of 0.3.0.

## How it showed

`cjson.encode({[1700000000000]='a'})` raised "excessively sparse array". Redis 7.0, Redis 8 and Valkey give an object.

## Cause

Redis keeps an array's length in an `int`, which such a key overflows. Here it was a float.

## Fix

A table whose highest key is beyond an `int` is an object.

## Test

`tests/bugs/scripting/cjson_large_integer_keys.py`, and the cases that are compared with a real Redis in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## Cost

None.
