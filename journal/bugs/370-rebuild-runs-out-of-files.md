# B370: with a limit of 1,024 files, a rebuild failed without end

Found by a tester of storage, in the review of 0.3.0.

## How it showed

A backup with 250 clients and a store of about 385 runs failed its second rebuild 13 times in 45 s, with `Too many open files`. `status` said to wait.

## Cause

Each run of a copied store held a descriptor, with no bound, and the check of the new copy opened all of its own beside the old ones. No error of a copy reached `status`.

## Fix

A store keeps at most an eighth of the limit open. It opens its other runs for each read, on a thread that may wait. After three failed copies in a row, a node tells the others its last error, and `status` shows it.

## Rejected

Keeping more descriptors back from clients. A usual store has up to 1,100 runs, which no share of 1,024 holds.

## Test

`a_store_keeps_only_its_share_of_files_open_and_reads_the_others_all_the_same`, and `rebuild_runs_out_of_files.py`.

## Cost

Under a low limit, a read of one of those runs always parks its request, until the run has been merged. The shipped limit of 262,144 is not affected. Not measured. Gossip has one more field.
