# B57: the allocator ran out of arenas

Found by the review of a240445.

## How it showed

A node aborted at 337 GiB of heap, or at 159 if `CFLAGS` was set for its build. The script is `tests/bugs/memory/allocator_runs_out_of_arenas.py`. [The crash at 25 GiB](../decisions/arenas.md) had the same cause, and no test.

## Cause

The allocator doubles its arenas up to 16 GiB, fails to make one of that size, and uses up its 160 places on small ones. Their first size was set only through `CFLAGS` in `.cargo/config.toml`, which any `CFLAGS` in the environment replaces.

## Fix

- A node sets the size of arenas when it starts, so that no longer depends on the build. That serves a `--memory` of up to 174 GiB.
- A larger node maps arenas of 15.5 GiB for 1.2 times `--memory` and 4 GiB at its start. If it cannot, as beyond about 1.9 TiB, it refuses to start.
  Smaller nodes do not do so because, by mimalloc's source, each thread begins its search in another arena, and would not find the reserve of touched memory.
- The settings for the build are in `HOST_CFLAGS` and `TARGET_CFLAGS`, which are added to `CFLAGS`.

## Test

`a_heap_of_any_size_lies_in_few_mappings_however_it_was_built` in `crates/abreast/src/allocator.rs` takes heaps of 25 to 450 GiB without writing to them, and counts the mappings.
Its first case has the setting that crashed at 25 GiB, and failed without the first part of the fix. A later one failed without the second.

## Cost

Above 174 GiB, clients' threads may be the first to touch memory, which slows some requests while a node grows. Not measured.

## What remains

No node has really been filled beyond 28 GiB. The ten minutes on two nodes that first showed the crash [were run again](../measurements/cost-of-the-fixes.md#two-nodes-at-400000) on `a5188a2`, and both nodes passed 27 GiB with no crash.

## Attack

With `CFLAGS=-O2`, the allocator was compiled with that and with both of the project's settings. The script passes. Nothing was found, and no large node was filled.
