# B462: after a swap, a page of `SCAN` is too large for a script to unpack

Found by a tester of the fixes to `SCAN`.

## How it shows

A script scans 100 keys and unlinks `unpack(keys)`. After one `SWAPDB` its page has all 20,000, and it fails at every retry.

## Cause

The fix for [B423](423-scan-never-ends-among-swaps.md) makes the page with which a scan starts again as large as 2^18 keys. It was never released.

## Fix

In a script that page has about 4,000 keys. Elsewhere it stays large, since only that lets a scan end among frequent swaps.

## Test

`scan_page_after_swap_ignores_count.py`.

## Cost

A scan by script of a larger database needs time to end between two moves. Outside scripts the tester timed the largest page at 1.2 to 1.7 s, which a client with a timeout of 1 s never gets.
