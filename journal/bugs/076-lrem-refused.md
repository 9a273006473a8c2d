# B76: `LREM` of a few tiny elements was refused for ever

Found by the review of a240445.

## How it showed
`tests/bugs/requests/lrem_refused.py`: 1,600 elements of a list of 80 MB, and one element between others of 33 MiB.

## Cause
A list chose what to write again by counting elements, whatever their size: all between close cuts, the two shortest runs, and what stays when most goes.

## Fix
Each of those now has a limit in bytes (commands/limits.rs), and is done without beyond it. `LREM` then makes all its cuts in one pass. A command merges one stretch of runs, of 1 MiB at most, and later ones merge more.

## Test
In `commands/tests/commands/cliffs.rs`: `removing_small_elements_does_not_write_their_large_neighbours_again` and `many_cuts_in_a_large_list_are_merged_a_little_at_a_time`.

## Cost
A large list can have more runs than the square root of its length, so work in its middle reads and writes a longer table, some bytes a run. Not measured. The format is unchanged.

## Attack
An independent review compared 35,000 random list commands with Redis, on lists of up to 6,000 elements with some of 1 MB, alone and in blocks. All agreed, and `verify` passed.
The limits were for one command, so a block of six `LREM`s of 15 tiny elements, or of two `LTRIM`s, was still refused for ever. They now count what the block has written before (`View::written_bytes`).
`tests/bugs/requests/block_of_lrems_refused.py` failed without that.
A tester later compared 17 random blocks of trims of lists and sorted sets with Redis, under `WATCH` and each with a value of 30 to 62 MB. All ran and agreed, on the backup too. How many ran twice was not counted.

## What a later command needs
A list cannot know what a block will write after it. One that wrote up to 60 MiB of a list again, and then more than the rest of a record, was still refused.
`ZREMRANGEBY…` wrote what stays of a sorted set again whatever its size.

A block that is too large, and has a command that may have written by choice, now runs once more as if its record were full (`Job::economize`). Its commands then write again only what takes less than the deletions that it spares.
A sorted set keeps to the same limit as a list. So such a block that is too large either way runs twice before it is refused.
`tests/bugs/requests/block_after_ltrim_refused.py` failed in both parts without that. `contract/records.rs` has the same scene.
