# B421: a read on the primary deletes an expired key that an import holds

**Found by:** the fixer of import and export, in looking for other ways in which a hold can be broken. The manual had a caveat.

## How it showed

A client polled a key on the primary while its deadline passed. The import's later `PERSIST` found nothing, and gave no error.

## Cause

For some milliseconds a deadline has passed by the clock, and not yet by the log's time. A read on the primary then runs again as a transaction, which deletes the key.

## Fix

While an import watches, such a read goes the way of a slow one: it has the log's time moved on, and reads a new snapshot.
It goes by the catalog, which is in memory. Reading the table of holds was rejected, since that may need the disk, in every cluster.
So once the watch has ended, as by a client's `FUNCTION LOAD`, a read can delete the key again. So can one that finds no commit possible.

**Cost.** Those reads move to another thread, from an import's start until a client's first write after its end. Not measured.

## Test

`follow::reading_a_key_on_the_primary_as_it_expires_does_not_lose_its_renewal` in `crates/abreast/tests/migrate`, which was seen to fail without the fix.
