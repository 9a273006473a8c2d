# B520: a script that reads for long before it writes gets over twice its CPU time

Found by a tester of commands and scripts.

## How it showed

With a limit of 3 s, a script that worked for 2.1 s, wrote and then looped used over 7 s. The manual says that the limit is for all its runs together.

## Cause

Each attempt began a new count. A request's job is also made anew after every pause, so one that waited for a write thread had forgotten that it writes, and did its reading once more to find out.

## Fix

The connection keeps both, with its other state for the next request: the CPU time of the slow attempts, and that it writes. The count starts again only where the request runs on other data: after a blocking wait, or after its connection's earlier writes.

## Test

`tests/bugs/scripts/script_runs_escape_cpu_limit.py`, which the tester saw fail.

## Cost

A script that works for over half the limit before its first write is refused on its first use, since that part runs twice. A slow attempt reads the CPU clock twice more.
