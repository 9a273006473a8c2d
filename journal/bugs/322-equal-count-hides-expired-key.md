# B322: one new key hides the loss of a renewed one

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

After a stop, a key that Redis had made lasting expired in the cluster, and a client wrote another. The next run exited with 0.

## Cause

An equal number of keys was taken to show that none had expired.

## Fix

An equal count is no proof by itself. A lapsed hold stays in its table until the sweeper is about to delete a key, so its presence is the proof.

**Cost.** See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/equal_count_hides_expired_key.py`

Each was seen to fail on 0.3.0.
