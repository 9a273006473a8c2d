# B476: a rerun with `--replace` deletes another import's keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

One server's import was killed early. 100 keys moved to a second server, which was imported. The first one's rerun deleted them all, and exited with 0. It came with the fix of B327, and was never released.

## Cause

A rerun deleted each key of the old snapshot that the new one lacks, unless a client had written it. Other imports' writes are not listed.

## Fix

A claim notes whether another import is under way, and `IMPORT WRITERS` then answers `shared`. The rerun names such keys, and deletes none.

**Cost.** True leftovers then stay too, with exit code 1, even if the other import was dead and only its hold was in force.

## Test

`tests/bugs/migration/rerun_deletes_other_imports_keys.py`, which the tester saw fail.
