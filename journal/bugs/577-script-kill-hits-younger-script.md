# B577: `SCRIPT KILL` hits a younger script

Found by a tester of the fixes to connections.

## How it showed

One script had run for 3.4 s, 0.4 s of that in its second run. The kill ended another that had run for 0.8 s.

## Cause

A script's age was that of its present run.

## Fix

It counts from its first run on that thread.

## Test

`tests/bugs/scripting/script_kill_hits_younger_script.py`. Its finder saw it fail on the build before the fix.

## On the way

In a block, a script's age still starts again with the block's run.

## Cost

None.
