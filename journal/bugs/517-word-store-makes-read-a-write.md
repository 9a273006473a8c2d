# B517: a key or member named "store" makes a read a write

Found by a tester of the clients.

## How it showed

`GEORADIUSBYMEMBER places store 5 km` and `SORT places BY store` got `-READONLY` on a backup.

## Cause

The choice of the read-only form looked for the word among all the arguments.

## Fix

It asks the command's own finder of keys whether there is a destination.

## Test

`tests/bugs/requests/word_store_makes_read_a_write.py`, which fails on the build before the fix.

## On the way

The finder needs the words listed, and nothing has a budget at that point. So after 1,024 words, any "store" still counts as the option.

## Cost

None.
