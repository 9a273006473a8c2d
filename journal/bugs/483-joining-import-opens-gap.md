# B483: a follower's first block after another import skips the check for clients' keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

One server was followed, a client set a key, and a second server was imported. The first then set and deleted that name. The client's key was gone, with exit code 0, as on 0.3.0.

## Cause

A claim that joins makes its import the watch's only writer, until another's block ends. So the list is not consulted.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). Each import has a claim of its own, so another's does not change what is checked. Keeping the watch shared was rejected, since a new import would inherit faults.

**Cost.** See that decision.

## Test

`tests/bugs/migration/joining_import_opens_gap.py`, which the tester saw fail.
It fails on the build before the fix.
