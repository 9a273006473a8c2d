# B423: a scan never ends if its database keeps being swapped

Found by a tester of the fixes to transactions and time.

## How it shows

With 2,000 keys and a `SWAPDB` after every 60 pages, a scan had not ended after 5,000 pages.

## Cause

The fix for [B283](283-scan-skips-keys-after-swap.md) starts a scan again at each move. That was known, and taken for a small cost. It was never released.

## Fix

The page with which a scan starts again has up to 2^18 keys or 16 MiB, so for most databases it is the last.

**What remains.** A scan of a larger database still does not end while moves come more often than it takes. On 0.3.0 it ended, and silently missed keys. Only an order that does not depend on the space mends that, and it is a change of the stored format.

| rejected | why |
| --- | --- |
| Go on in the old space, and keep the names that the new one has | A flush is deleting the old space meanwhile. |
| Go on in the old order, by reading the whole database for each page | A cursor of 0.3 has an arbitrary mark, and would be given the wrong order. |
| Count restarts in the cursor, and fail after some | Each bit doubles the least page of a very large database. |

## Test

`scan_never_ends_among_swaps.py`. `a_scan_lists_every_name_that_stays_through_a_reload_of_its_database` reloads after every page from the fifth.

## Cost

One large reply, whatever `COUNT` says. Not measured.
