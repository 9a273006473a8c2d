# B481: a load stops at a failover to a node of 0.3.0

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A new primary with backups of 0.3.0 was killed during a load. The import exited with 1, at 1,760 of 600,000 keys. It came with the fix of B455, and was never released.

## Cause

The load decided once to open each block with `IMPORT ADD`, which 0.3.0 lacks.

## Fix

A lane that gets this refusal drops the opening, and sends its blocks again.

**Cost.** The rest of that load has only the check for clashes at its start, like one that begins on 0.3.0.

## Test

`failover_to_released_stops_load.py`, which the tester saw fail. It needed the program of 0.3.0, and was deleted when nodes of that release could no longer run beside new ones.
