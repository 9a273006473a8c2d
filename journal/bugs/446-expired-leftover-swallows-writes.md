# B446: followed writes land on expired keys that a hold has kept

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

After a refused run, the operator deleted the copy and started again. `RPUSH` added to a dead list, and `INCR` counted on from a dead value. The exit code was 0, as on 0.3.0.

## Cause

The cluster's own keys were listed by `SCAN`, which leaves out expired ones. In an import's block no key has expired.

## Fix

That `SCAN` runs in an import's block. An own key that clients do not see is deleted when the source first names it, even without `--replace`. Sweeping first was rejected, since another import may hold those keys.
Also, a run that starts anew joins only the watch of another import, so it does not inherit its own earlier list.

**Cost.** Each page of that scan holds writers back. Not measured.

## Test

`tests/bugs/migration/expired_leftover_swallows_writes.py`, which the tester saw fail.
