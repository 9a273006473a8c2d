# B516: `SCRIPT KILL` answers OK, and the script commits

Found by a tester of the clients.

## How it showed

A script deleted a key, and made 750 calls of 5 ms each. `SCRIPT KILL` got `-NOTBUSY` for seconds, and then OK. The script finished, and the key was gone.

## Cause

A script was listed, and looked for a kill, only once in about 450 calls. Nothing looked when a run ended, so a kill after the last look, or of a run that was then repeated, was lost.

## Fix

It looks each millisecond, and after each call from then on. A run ends by leaving the list and then looking once more, and a kill marks it under the list's lock. So OK means that it fails.

## Test

`tests/bugs/scripting/killed_script_still_writes.py`, which fails on the build before the fix.

## On the way

A script is not listed during its first call, however long that takes. A kill then gets `-NOTBUSY`, and does nothing.

## Cost

A reading of the clock for each call and each 500 instructions. Not measured.
