# B249: SCAN's cursors did not fit a signed integer

## How it showed

phpredis 5.3.7 keeps a cursor in a signed 64-bit integer. Once a cursor passed 2^63, `strtol` made it 2^63 - 1, and the scan went round the same page for ever, having listed half of the keys.

## Cause

A cursor of `SCAN` was a key's 64-bit hash with its bottom half set to zero. Redis's are table indexes, so they are small, and clients rely on that though the protocol does not promise it.
The cursors of `HSCAN`, `SSCAN` and `ZSCAN` already had 31 bits.

## Fix

The store heeds only the top half of a cursor, so clients now get that half alone. No information is lost, and the guarantees of a scan are as they were. The function that writes a cursor takes a `u32`, so no scan can give a larger one.

The documents promise that a cursor is good for ever. Every old cursor but 0 is a multiple of 2^32, and no new one is, so both are accepted.

The test also looks at every other number that the server chooses: positions, epochs, client ids, `INFO`, `ROLE`, Sentinel's answers and the JSON of `ABREAST STATUS` and `VERIFY`. None was too large: they are counters, and digests are hexadecimal strings.
Left as they are: numbers that the client chose, such as a counter or a far deadline, which Redis also returns in 64 bits; and the epoch's random id in the manifest that `ABREAST BACKUP` sends, which is a stored format that only `abreast backup` reads.

## Test

`tests/bugs/clients/cursor_overflows_clients_integer.py`, which fails on `c0f0f06`.
