# B424: a scan that alternates between 0.3.0 and its successor never ends

Found by a tester of the fixes to transactions and time.

## How it shows

With one of two backups upgraded, the Python package's scan of 2,000 keys had listed 40 after 3,000 pages.

## Cause

The fix for [B283](283-scan-skips-keys-after-swap.md) took 255 of 256 cursors of 0.3.0 for another space's. It was never released.

## Fix

Marks are judged only in a database that has ever moved. In one that has, the page that starts again is usually the last ([B423](423-scan-never-ends-among-swaps.md)).

That left larger databases that have moved: [B461](461-scan-of-flushed-database-in-mixed-cluster.md).

## Test

The tester's script, which needs the released program. This fix and its unit test were removed for [B511](511-scan-on-lagging-backup-skips-keys.md).

## Cost

None.
