# B677: a slow write that is pipelined behind another gets twice its CPU time

Found by a tester of clients, rights and TLS. It is what the fix of [B520](520-script-runs-escape-cpu-limit.md) left.

## How it showed

With a limit of 1 s, such a script cost the node 2.1 s.

## Cause

Its first run is on a snapshot, which lacks the write before it. That write may have made its work smaller, so a run that passes the limit is repeated after it, with a new count.

## Fix

Such a first run counts, as the manual says of every run. It is given up at a thirty-second of the limit, or the script would be refused for work on data that it was never meant to see.

## On the way

Always waiting for the earlier writes was rejected: a pipeline of large writes would commit one at a time.
A first fix cut the run short and still left it uncounted. That needed a new exception in the manual, which is a weaker promise, so it was replaced.

## Test

`tests/bugs/scripting/pipelined_script_doubles_cpu_limit.py`, which fails on the build before the fix.

## Cost

A pipelined write that needs over a thirty-second of the limit, 0.9 s by default, does that much twice. One that needs all but that much is refused.
