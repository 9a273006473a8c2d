# B725: a connection's only request was refused as late

Found by a review of the fix of [B706](706-pipelined-slow-write-is-late.md). It is mended.

## How it showed

With `CLIENT MAX-DELAY 500`, a script of 1.5 s with an argument of 100 KB, which ended with `SET ... PX`, got `TRYAGAIN` on an idle node. So did each retry.

## Cause

Its first run was given up for a check of the clock. B706's fix took "has had a slow run" from the CPU time that counts against the request, and the time of such a run does not count.
Nor does that of a run which is given up for a reserved key.

## Fix

The request notes each slow run, whatever comes of it, and is not late once it has had one.

## Test

`tests/bugs/scripting/slow_write_with_ttl_is_late.py`, which fails on the build before. It runs alone, since a node that is starved for 0.5 s rightly refuses.
