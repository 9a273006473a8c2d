# B618: an import that is still alive writes behind its successor's search for leftovers

**Found by:** A tester of the operator's tools. 0.3.0 keeps all such leftovers.

## How it showed

A load ran over a slow link, and the source deleted 100,000 keys. A second run with `--replace` exited with 0, and the cluster had up to 395 of them.

## Cause

The second run replaced the first one's lanes only after its search. It also went by a count of keys, and a list of databases, from before that.

## Fix

Once nothing can refuse it, a run first deletes the old lanes, then reads the claim again, and then searches, even if there were no keys.

**Cost.** One more commit for such a run.

## Test

`tests/bugs/migration/old_run_writes_behind_search.py`, which was seen to fail without the fix.
