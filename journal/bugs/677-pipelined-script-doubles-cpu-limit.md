# B677: a slow write that is pipelined behind another gets twice its CPU time

Found by a tester of clients, rights and TLS. It is what the fix of [B520](520-script-runs-escape-cpu-limit.md) left.

## How it showed

With a limit of 1 s, such a script cost the node 2.1 s.

## Cause

Its first run is on a snapshot, which lacks the write before it. That write may have made its work smaller, so a run that passes the limit is repeated after it, with a new count.

## Fix

Such a first run is given up at an eighth of the limit. It still does not count, or the script would be refused for work on data that it was never meant to see. The manual had left that exception out, and now names it.

## On the way

Always waiting for the earlier writes was rejected: a pipeline of large writes would commit one at a time.

## Test

`tests/bugs/scripting/pipelined_script_doubles_cpu_limit.py`, which fails on the build before the fix.

## Cost

A pipelined write that needs over an eighth of the limit, 3.75 s by default, does that much twice.
