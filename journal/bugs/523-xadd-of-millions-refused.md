# B523: an `XADD` of millions of words is refused

Found by a tester of clients, as a lead.

## How it showed

Eight million words of three bytes got `-ERR too much data` on a node of 64 MiB. The manual promises nine million elements.

## Cause

`XADD` was not among the commands that go through their arguments without a list of them, which takes 32 bytes a word.

## Fix

It is. Only its options and its ID are listed.

## Test

`tests/bugs/requests/xadd_of_millions_refused.py`, which failed before the fix, and `xadd_finds_its_options_among_unlisted_words`.

## Cost

None.
