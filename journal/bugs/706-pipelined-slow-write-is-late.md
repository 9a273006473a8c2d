# B706: an idle node refused a pipelined slow write as late

Found by a tester of the fix of [B677](677-pipelined-script-doubles-cpu-limit.md), which caused it. No release has it.

## How it showed

With `CLIENT MAX-DELAY 500`, a script of 2 s with an argument of 100 KB, pipelined behind a `SET`, got `TRYAGAIN` in 9 tries of 10.

## Cause

Its first run was given up after 0.9 s. Before the second, the session took that time for a sign that the node was behind.

## Fix

A request that has had a slow run was begun in time, and is not late. That covers the other reasons for a second run too.

## Test

`tests/bugs/scripting/pipelined_slow_write_is_late.py`, which fails on the build before. It runs alone, since a node that is starved for 0.5 s rightly refuses.

## Cost

None.
