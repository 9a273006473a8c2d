# B483: a follower's first block after another import skips the check for clients' keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

One server was followed, a client set a key, and a second server was imported. The first then set and deleted that name. The client's key was gone, with exit code 0, as on 0.3.0.

## Cause

A claim that joins makes its import the watch's only writer, until another's block ends. So the list is not consulted.

## Fix

**It is open.** No fix was built. A joining claim could leave the watch shared. That import would then always inherit what was listed before it began, and report false faults.

## Test

`tests/bugs/migration/joining_import_opens_gap.py`, which the tester saw fail.
