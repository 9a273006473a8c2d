# B248: a log of 19,000 epochs stopped the search for damaged records

Found by the tester who attacked [B239](239-many-epochs-stop-elections.md)'s fix, in a scene that is staged in the same way.

## How it showed

Each of two logs had a flipped bit in another record, and 25,000 epochs followed. Every search failed with "a frame is too large", and `accept-loss` then gave up a write that had a sound copy.
It is unlikely, since the epochs must all follow the searching node's checkpoint.

## Cause

A search's `Offer` and `Order` list those epochs, and B239 had raised the limit only on control connections.

## Fix

Those two may take 4 MiB as well. Beyond that, [B241](241-far-more-epochs-stop-elections.md) applies. Nobody has attacked this fix.

## Cost

A member can make a node hold a message of 4 MiB for each search.

## Test

`tests/bugs/failover/many_epochs_stop_search.py`.
