# B676: a follow of another server with the same address stops a running one

**Found by:** A tester of the operator's tools left it as a lead, which a fixer reproduced.

## How it showed

Two servers were each followed at one address, as `localhost:6379` is on two machines. Both imports exited with 1, and the second advised `--flush`, which would delete the first one's keys.

## Cause

An import is known by its source's address. A new run shut out the old one before it asked whether its source could go on from there.

## Fix

It first compares the source's replication ids with the saved one. If they differ it writes nothing, and says that another server needs another address.
To put the machine's name into the import's was rejected: a run could then not be resumed from another machine or container. So a plain import from the same address, or a user without `INFO`, still takes the other's place, and the manual asks for different addresses.

## Test

`tests/bugs/migration/same_address_stops_follow.py`, which was seen to fail without the fix.
