# B569: a key that a follower deletes for the source has no keyspace event

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

With `--replace`, the source named one of the cluster's own keys. It was deleted, and a subscriber to `del` heard nothing.

## Cause

The primary deletes such a key before the command runs, and so outside what observes the command.

## Fix

It logs `del` there, or `expired` if the key's deadline had passed.

**Cost.** None.

## Test

`tests/bugs/migration/replaced_key_has_no_event.py`, which was seen to fail without the fix.
