# B275: one `redis.call` ran far past the CPU limit

Found by a tester, in the review of 0.3.0.

## How it showed

With a limit of 0.7 s, `EXISTS` of 7,000 copies of one 50 MB string had no answer after 12 s.

## Cause

Commands take their arguments to be within a request's memory, and hash keys with no look at the clock. A script could pass 350 GB while it held 50 MB.

## Fix

What a call's arguments have beyond Lua's whole heap is charged to the request's memory, as it would be for a client. That bounds every command, and not only the hashing of keys.

## Test

`tests/bugs/scripting/script_call_overruns_cpu_limit.py`, and `a_script_that_needs_too_much_memory_is_stopped_and_writes_nothing` in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## On the way

Charging all the arguments would count a string that is passed once twice, and refuse scripts that work.

## Cost

None.
