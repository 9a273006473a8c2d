# B524: a claim reads the bodies of large entries that it does not show

Found by a tester of clients, by reading.

## How it showed

`XCLAIM … JUSTID` of an entry of 100 KB read all of it. `XAUTOCLAIM` did so for each entry that it looked at, which is up to 1,000.

## Cause

It read each entry to learn whether that had been deleted.

## Fix

A large entry is the first of its chunk, and the chunk's row says whether that is still there.

## Test

`a_claim_reads_no_large_entry_that_it_does_not_show`, which fails with the bug planted. It failed on the first fix, which for a deleted entry still read the next one.

## Cost

A claim of a small entry looks its chunk up twice. Not measured.
