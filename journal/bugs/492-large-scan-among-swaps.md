# B492: a scan of a large database does not end while it keeps being swapped

Found by the author of the fix of B423.

## How it showed

A million keys were swapped after every 60 of a scan's 100 pages.

## Cause

A scan starts again when its database moves, and the large first page of [B423](423-scan-never-ends-among-swaps.md) ends it only up to 2^18 keys. On 0.3.0 it ended, and silently missed keys (B283).

## Fix

None yet. B423's entry has the options that lost. An order of keys that does not depend on the database's space would mend it, and is a change of format.

## Test

`tests/bugs/transactions/scan_never_ends_among_swaps.py large`, which is expected to fail.
