# B387: a second `LREM` on a long list is quadratic

Found by a tester of commands, in the review of 0.3.0.

## How it shows

After `LREM` of every fourth of 300,000 elements, another of two thirds of the rest uses 30 s of CPU time and is refused. Redis takes 0.1 s.

## Cause

The first leaves 75,000 runs. The second rebuilds the list, and read, decoded and searched the whole table of runs for each gap that it kept.

## Fix

Every walk finds its runs with a `Clipper`, which reads the table at most once and only moves forward. The gaps of one rebuild share one. The script's `LREM` takes 0.3 s.

## Test

`second_lrem_is_quadratic.py`, and `removing_most_of_a_list_that_has_many_cuts_reads_it_only_a_few_times`, which counts the bytes read.

## Cost

None measured.
