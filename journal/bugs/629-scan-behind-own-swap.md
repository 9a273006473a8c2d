# B629: a page of `SCAN` behind its database's first swap, in one transaction, skips keys

Found by a tester of [B610](610-old-cursor-starts-again.md)'s fix, which caused it. It was never released.

## How it showed

Half way through a scan, a client sent `MULTI`, `SWAPDB 0 1`, `SCAN` and `EXEC`. The scan missed 500 of 2,000 names.

## Cause

A transaction asked only the store whether the database had ever moved, and so missed its own swap.

## Fix

It asks its own catalog too.

## Test

`tests/bugs/transactions/scan_behind_own_swap_skips_keys.py`, plain and with `script`. Its finder saw both fail.

## Cost

None.
