# B672: after one refusal for overload, a connection's next write is not held

A tester of the fixes to requests read it in the code, and its fixer reproduced it.

## How it showed

The disks stalled twice, some seconds apart. Twenty connections had been refused in the first stall, after 3 s. In the second all were refused at once.

## Cause

A connection's 3 s outlast a refusal, so that each write of a pipeline does not wait for 3 s more. Only a write that went through ended them. So the next write could be refused at any hold, hours later.

## Fix

They also end once the connection has had no input for 0.5 s. So does the like time for a held clock.

## On the way

Ending them whenever the input runs out was rejected. That also happens between two reads of one pipeline.

## Test

`tests/bugs/requests/old_overload_refuses_at_once.py`, which fails on the build before the fix.

## Cost

None.
