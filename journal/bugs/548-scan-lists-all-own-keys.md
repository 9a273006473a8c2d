# B548: `SCAN` in a script lists every key that the script has written, whatever its count

Found by the review of 0.3.0, as a lead.

## How it showed

In an empty store, a script set 4,000 keys and called `SCAN 0` after each. It took 6.3 s, and its last page had 4,000 keys. With 2,000 it took 1.8 s.

## Cause

Only stored keys ended a step. The transaction's own were then added for that whole range.

## Fix

Its own keys end a step too. The two scripts take 2.4 and 1.3 s.

## Test

`a_listing_gives_a_transactions_own_keys_a_page_at_a_time`. It fails with the bug planted.

## Cost

None.
