# B280: `EXEC` runs though its watched key was swapped in and then deleted

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

A watches an absent key. `SWAPDB` brings in a database that has it, A reads it, and B deletes it. A's `EXEC` runs, so both take one job. The same happens if the key expires, or `FLUSHALL` takes it.

## Cause

After one move, `WATCH` asked whether the key in the new space had been *written* since. A key that is swapped in was written before, in another database.

## Fix

It asks whether that key can have been *alive* since the `WATCH`: it is alive, or was changed since, or its deadline came since, or a wipe came since.
A wipe puts every database at home, and so shows as a second move, unless the swap had brought the database there. So it is asked for only if another database had that home at the `WATCH`.

Answering nil after every swap was rejected. Redis runs the block if neither database has the key, and an older test checks that.

## Test

`watch_misses_swapped_in_key.py`; two tests of `WATCH` in the contract's `databases.rs`, for deletion, renaming and the wipe; and a unit test in `watch.rs`, for expiry.

## Cost

The catalog does not say at which position a database moved. So `EXEC` also answers nil if the key ended in the other database just *before* the swap, where Redis runs it. A watched key takes 8 more bytes.
