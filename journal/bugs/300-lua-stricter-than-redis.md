# B300: three spellings that Redis takes were refused

Found by a tester of commands, in the review of 0.3.0.

## How it showed

`struct.size('>H2')`, `#!lua name='a'` and `register_function{CALLBACK=…}` got errors.

## Cause

`size` shared `pack`'s check of the format. The first line had a splitter of its own, and named arguments were compared with their case.

## Fix

`size` passes over unknown letters and digits. The first line of a script or library is split as an inline command is, by the same code. Names are compared without case.
A lead beside it was real too: a function's description was silently cut at 4,096 bytes. It is kept whole, and a library with over 4 MiB of them is refused.

## Test

`tests/bugs/scripting/lua_stricter_than_redis.py`, and the cases that are compared with a real Redis in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## Cost

None.
