# B671: a script that writes late is refused every time

Found by a tester of clients, rights and TLS. [B520](520-script-runs-escape-cpu-limit.md)'s fix caused it, and no release has it.

## How it showed

A script that `EVAL` sent worked for 0.75 of `max-cpu-ms`, and then wrote. Six calls of six were refused.

## Cause

A script runs first as a read, until the node has seen it write. The node noted that on its cached copy, and a refused request caches nothing. So every call did the work twice.

## Fix

The node also keeps the digests of the last 256 scripts that tried to write before they were cached. No command shows them.
The first call is still refused, as the manual says. Not to count its run as a read would bring back B520.

## Test

`tests/bugs/scripting/late_writer_is_always_refused.py`, which fails on the build before the fix. It counts runs, and not time.

## Cost

A run of a script that is not cached searches that list.
