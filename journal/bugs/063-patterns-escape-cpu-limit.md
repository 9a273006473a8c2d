# B63: patterns escaped `--max-cpu-ms`

Found by the review of a240445.

## How it showed

A block of `SSCAN … MATCH` on a long member, and a `CONFIG GET` with many long patterns, ran far beyond the limit
(`tests/bugs/requests/pattern_outlasts_cpu_limit.py` and `config_get_escapes_cpu_limit.py`).

## Cause

A whole match counted as one step, and the meter began only at a request's 64th step. Commands that the connection answers by itself had no limit.

## Fix

The matcher takes a step for each kilobyte of pattern that it reads. A request on a thread of its own is metered from its start. The connection's own
commands have the same limits as others, and move to such a thread after 5 ms.

## Test

`matching_a_pattern_counts_as_work_wherever_it_is_done`, in `crates/abreast/tests/contract/work.rs`. It failed without the fix.
Two tests expected the matcher's own limit, which [B26](026-differences-from-redis.md) removed: `small_requests_cannot_ask_for_unbounded_work`, and the
one in `glob.rs`. They now expect the same kind of request to be stopped by the limit on CPU time.

## Cost

One more system call for each slow request. A costly pattern now runs until `--max-cpu-ms`, as any costly request does, where it used to get an error after 256 steps a byte.

## Attack

Without the matcher's own limit, each request of a pipeline could use all of `--max-cpu-ms` on a pattern that the fuzzer draws. Six `COMMAND LIST`s with a class of 1 MiB
took 12.9 s of CPU time, where the fuzzer allows 4.6 s. The bound was left as it is, and the matcher mended: a request now reads its pattern once, what follows the last
star is compared only with the end of the text, and a match ends when too little text is left. The six take 0.12 s. Only a long run between two stars
that nearly matches everywhere still costs a product, and the limit stops that.

A pattern now draws 8 bytes of the budget for each element, and 32 more for a class, so one of tens of megabytes may be refused.
The tests in `glob.rs` compare it with a plain matcher on 600,000 cases, and hold it to its costs.

The tests that the fix had changed were as strict as before: each still has a costly pattern stopped. Their patterns had become cheap, so two now end in a star, and
`CONFIG GET` is tried under a limit of 2 ms. The one in `glob.rs` now has the reading of its class of 256 MiB stopped.

The fuzzer's test passes, as do rounds 0 to 75 of its seed, several times as many as it plays.

A second reader checked the new `glob.rs` against the old one, and found no difference in what matches. The tests in `behaviour.rs` and `work.rs` now end their patterns in a star, since the old ones have become cheap,
and require the same refusals. The fuzzer shortens only a `WAIT` that could never be met.
