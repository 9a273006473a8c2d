# B657: a database that was once swapped with a dead import's stays the copy's

**Found by:** A tester of the fixes to import.

## How it showed

A client flushed that database, which had no key of the copy, and the next run's cut-over exited with 1. It came with B600's fix.

## Cause

A new claim inherits all of the old one's databases.

## Fix

It inherits only those that still have keys. No tester has seen this fix.

## Test

`tests/bugs/migration/swapped_database_stays_claimed.py`, which its finder saw fail twice.
