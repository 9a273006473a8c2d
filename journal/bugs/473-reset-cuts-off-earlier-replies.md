# B473: a pipeline that ends with `RESET` is cut off while its client is reading

Found by a tester of the fixes for caches, after the review of 0.3.0.

## How it shows

A worker sent 100 `LPOP`s of 250 kB and `RESET`, and read steadily at 1 MB a second. It was closed after 10 s, with 67 of the jobs.

## Cause

This came with [B377](377-reset-escapes-stranger-limits.md)'s fix, and was never released. That gave a connection 10 s from its `RESET` to send all earlier replies.

## Fix

It stays for as long as its client takes them, by the rule for a primary that has stepped down. It goes to the lobby only once the kernel has delivered them.

## Test

`tests/bugs/memory/reset_cuts_off_earlier_replies.py`, which fails on the build before the fix.

## Cost

A client that has logged out keeps its place while it reads, however slowly. It can send nothing meanwhile.
