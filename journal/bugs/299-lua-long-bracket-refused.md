# B299: `[[` in a long comment or string did not compile

Found by a tester of commands, in the review of 0.3.0.

## How it showed

`--[[ a [[ b ]] return 1` got "nesting of [[...]] is deprecated".

## Cause

Stock Lua 5.1 is built with `LUA_COMPAT_LSTR`, and Redis's is not.

## Fix

`dialect.h` undefines it.

## Test

`tests/bugs/scripting/lua_long_bracket_refused.py`, and the cases that are compared with a real Redis in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## Cost

None.
