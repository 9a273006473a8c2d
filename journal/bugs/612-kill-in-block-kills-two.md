# B612: one `SCRIPT KILL` in a transaction kills two scripts

Found by a tester of clients, TLS and rights.

## How it showed

`MULTI`, `SCRIPT KILL`, `SET killed 1 EX 60` and `EXEC` killed two of three slow scripts. 0.3.0 has it too.

## Cause

A block may run several times, and each run killed.

## Fix

A request remembers how each of its kills was answered, and a later run repeats that answer. The kill stays even if the block is then refused.

## Test

`tests/bugs/scripting/script_kill_in_block_kills_two.py`, which fails on the build before the fix.

## On the way

Refusing it in a block would break the Python package's `script_kill`. Killing only after the commit would let a script end well though its kill was answered OK.

## Cost

Not measured.
