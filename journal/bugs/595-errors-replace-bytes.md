# B595: errors replace the bytes of a name that is not UTF-8

A tester saw it in a comparison with Redis, and its fixer reproduced it.

## How it showed

`XPENDING` of the key `caf\xe9` gave a `NOGROUP` that had U+FFFD for the last byte. Redis gives the key's own bytes.

## Cause

A handler's error was a Rust string.

## Fix

It is bytes. Errors about the text of scripts and libraries still replace such bytes, and those of `CLIENT` escape them. They quote no keys.

## Test

`tests/bugs/requests/errors_replace_bytes.py`, which fails on the build before the fix.

## Cost

None.
