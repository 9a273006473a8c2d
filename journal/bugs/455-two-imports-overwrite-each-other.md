# B455: two imports at once overwrite each other's keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

Neither had `--replace`, one's list replaced the other's, and both exited with 0, as on 0.3.0.

## Cause

Clashes were looked for once, before the load.

## Fix

Once anybody else has written, the cluster refuses a load's block that would start a key which exists. Refusing a second import was rejected, since imports of separate databases are sound.

**Cost.** One more command in each block, and a lookup for each key once others have written. Not measured.

## Test

`tests/bugs/migration/two_imports_overwrite_each_other.py`, which was seen to fail.
