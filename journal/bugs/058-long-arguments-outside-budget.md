# B58: long bounds and options took memory outside the budget

Found by the review of a240445.

## How it showed

One `ZLEXCOUNT` with two bounds of 120 MiB, or one `EXPIRE` with an option of 240 MiB, took a node with `--memory 256MiB` to over 1.3 GiB
(`tests/bugs/memory/long_lex_bounds_memory.py` and `expire_option_memory.py`).

## Cause

A bound is copied five to eight times on its way to the engine, and none of that was charged. The error quoted the whole option.

## Fix

A bound is charged eight times its length for as long as the command runs. The error quotes 128 bytes.
An argument of 200 MiB was then tried in about fifty places. `CLIENT`, `SENTINEL`, `HELLO` and `UNSUBSCRIBE` each made one copy of it, and the prefetching for `ZADD` two. They no longer do.

## Test

`long_bounds_are_drawn_from_the_budget_and_a_long_option_is_not_quoted_whole`, in `crates/commands/tests/commands/behaviour.rs`. It fails without the fix.

## Cost

A range whose bounds together pass about a ninth of what one request may use is refused.

## Attack

Each round of the fuzzer, unless it has `--short-pipelines`, now gives one command an argument of 240 MiB in each place in turn. It fails the old build on `EXPIRE`
(seed 1, round 107), but not on `ZLEXCOUNT`, where it makes only one bound huge at a time. 151 of the 156 commands have had their turn on this build, and none broke a bound.
