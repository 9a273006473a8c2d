# B63: patterns escaped `--max-cpu-ms`

## How it showed

A block of `SSCAN … MATCH` on a long member, and a `CONFIG GET` with many long patterns, ran far beyond the limit
(`tests/bugs/pattern_outlasts_cpu_limit.py` and `config_get_escapes_cpu_limit.py`).

## Cause

A whole match counted as one step, and the meter began only at a request's 64th step. Commands that the connection answers by itself had no limit.

## Fix

The matcher takes a step for each kilobyte of pattern that it reads. A request on a thread of its own is metered from its start. The connection's own
commands have the same limits as others, and move to such a thread after 5 ms.

## Test

`matching_a_pattern_counts_as_work_wherever_it_is_done`, in `crates/abreast/tests/contract/work.rs`. It failed without the fix.
Two tests expected the matcher's own limit, which [B26](bug-26-differences-from-redis.md) removed: `small_requests_cannot_ask_for_unbounded_work`, and the
one in `glob.rs`. They now expect the same kind of request to be stopped by the limit on CPU time.

## Cost

One more system call for each slow request. A costly pattern now runs until `--max-cpu-ms`, as any costly request does, where it used to get an error after 256 steps a byte.
