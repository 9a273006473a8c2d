# B386: similar strings collided in Lua, so a script of 0.4 s was refused after 30

Found by a tester of commands, in the review of 0.3.0.

## How it showed

Reading a list of 100,000 JSON jobs of 447 bytes, which differed only in their ids, used up the CPU limit.

## Cause

Stock Lua 5.1 hashes at most 32 bytes of a string. All the jobs shared one chain of its table of strings.

## Fix

`dialect.h` replaces the function that interns strings, and hashes every byte as Redis does. So `pairs` and `cjson.encode` also give long keys in Redis's order.

## Test

`tests/bugs/scripting/similar_strings_stall_script.py`, and the cases that are compared with a real Redis in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## On the way

The crate that builds Lua takes compiler flags and no patches, and no macro reaches the loop's step. A faster hash would have changed the order of `pairs`.

## Cost

A new long string takes one more pass over its bytes. Not measured.
