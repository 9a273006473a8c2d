# B627: a script that only reads is refused as a write, if an earlier call of it wrote

Found by a tester of the core.

## How it showed

The disks' syncs stalled under load. `GET` was answered at once. A get-or-set script that would have found its key waited for 3 s, and got `-TRYAGAIN`. 0.3.0 has it too.

## Cause

A script that has once written starts as a write, to spare it a run. That guess was left out only on a full disk.

## Fix

It is left out whenever a write would be refused, or the connection's writes have been held back for 0.1 s. Ordinary pacing keeps it, so that a slow script is not run twice for that.
Under the guess, a run that writes nothing still waits for the commit of what it has read.

## Test

`tests/bugs/scripting/reading_script_refused_as_write.py`, which fails on the build before the fix.

## Cost

A script or a block reads the clock once more. Not measured.
