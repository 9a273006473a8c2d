# B494: `--replace` after a dead follower names the cluster's own keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

1,000 keys in a database that the source never used were named as leftovers, with exit code 1 and an exact copy.

## Cause

The fix of B457 ignores the list of the cluster's own keys.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). The second run scans only the databases that the first wrote, and asks the primary which keys are that run's. If the claim has ended, it still names all that the snapshot lacks in those databases.

**Cost.** See that decision.

## Test

`tests/bugs/migration/replace_names_own_keys.py`, which the tester saw fail.
It fails on the build before the fix.
