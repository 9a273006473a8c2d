# B643: while one key's waiters have every seat, slow scripts on another key starve

Found by a tester of [B578](578-waiting-scripts-stop-large-writes.md)'s fix, which caused it. It was never released.

## How it showed

Six clients sent scripts of 20 ms for one key. One was passed by 37 to 57 others, and took 2 s. Before that fix, it was 7 and 0.2 s.

## Cause

A write with no seat had no place in any order. It polled ever more slowly, and then began with a run that others could spoil.

## Fix

Such writes stand in a line for each key, oldest first. Only the first looks at the key, each millisecond. A write that has given up reserves its keys before it runs again.

## Test

`tests/bugs/requests/seatless_script_starves.py`. Its finder saw it fail. The worst is now 6 to 9 others.

## Cost

It saves a run. B578's 24 clients on one key ended 189 scripts, and 172 before either fix. With four of them listing all keys, they made 484 writes, for 598. That is one run each, on a very busy machine.
