# B433: other clients' `SCRIPT LOAD`s got a slow function refused on every try

Found by a tester of the fixes to scripts and the Python package.

## How it showed

With workers loading 200 scripts ten times a second, an `FCALL` of 0.2 s ran eight times and got `-TRYAGAIN`. It came with the fix of [B294](294-old-function-sees-new-data.md), and was never released.

## Cause

Both tables shared the pins' 256 slots. After a collision the call reserved the table of functions, which does not hold back the writers of the other.

## Fix

Each table has its own slots. The scripts' generation is pinned as the whole table, so that only a flush disturbs a cached script.

## Test

`tests/bugs/scripting/script_loads_starve_slow_function.py`, which fails on the build that was tested.

## Cost

None.
