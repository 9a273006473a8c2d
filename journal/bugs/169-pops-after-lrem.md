# B169: after one large `LREM`, every pop logged the list's whole table of runs

Found by a tester of the clients.

## How it showed

`LREM` took 200,000 scattered elements out of a queue of 20 MB. Each `RPOP` then logged 169 KB and took 50 ms. The replies were right.

## Cause

Such an `LREM` leaves a run for each gap. A pop that ends a run writes the table, and only changes in the middle merged runs.

## Fix

When a change at an end has read a table of too many runs, it also writes the elements at that end again as one run: 8 bytes' worth for each run, and 1 MiB at most. The pops that follow touch only the header.

## Test

`pops_from_a_list_with_many_cuts_do_not_each_write_its_table` in `crates/commands/tests/commands/cliffs.rs`, which counts bytes, and fails without the fix.

## Cost

The pop that merges writes a few times as much as the table alone. No format has changed.

## Attack

It held. A tester's 20,000 commands on lists with cuts got the same replies as from Redis, and a list with 120,000 cuts was drained through four kills.
