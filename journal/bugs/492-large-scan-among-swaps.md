# B492: a scan of a large database does not end while it keeps being swapped

Found by the author of the fix of B423.

## How it showed

A million keys were swapped after every 60 of a scan's 100 pages.

## Cause

A scan starts again when its database moves, and the large first page of [B423](423-scan-never-ends-among-swaps.md) ends it only up to 2^18 keys. On 0.3.0 it ended, and silently missed keys (B283).

## Fix

A space's order depends only on the space and the names. So a place in it stays good however the space is flushed and refilled, and a database that is reloaded goes round only a few spaces.
After a move, a cursor keeps a place in two spaces, with 7 and 6 bits (`handlers/scan_cursor.rs`). Back in either, the scan goes on with B423's large page, which always reaches the next such place.
In a third space it usually keeps the further of the two, and now and then the other, since the database may never come back to one.

**What remains.** That page must cover a 40th of the store, so this holds up to 10 million keys, or 160,000 for a scan in a script. It also needs spaces below 32, which a flush takes unless 16 flushed ones await deletion.
Beyond that a scan starts again at each move, as before.

**Why no cursor of 32 bits mends it all.** Spaces' orders are independent, so a page of bounded work can only extend a prefix of the present order. If the database moves after every page, the scan ends only if some space's prefix outlives the pages in the other.
With pages of 4,000 among 2 billion keys that place takes 19 bits, the present one as many, and each needs a mark. A cursor of 53 bits, which doubles hold, would do with one exact place and a coarser one. But the manual promises 32.

| rejected | why |
| --- | --- |
| Order by the name alone | It moves every stored key outside database 0. |
| List a slice of the names' own order, by reading the whole database for each page | One swap would make the rest of a scan quadratic. |
| Remember the other places on the node | Scans share cursors, so one could be given another's place, and skip keys. |
| A larger first page | It only moves the limit, by a reply of millions of keys. |

## Test

`tests/bugs/transactions/scan_never_ends_among_swaps.py large`, which failed before the fix, and `a_scan_skips_nothing_and_ends_though_its_database_moves_after_every_page`.
`script_scan_never_ends_among_swaps.py` is expected to fail.

## Cost

After a move, each page has at least a 128th of the database, whatever `COUNT` says. A plain cursor has a 64th fewer places to stop at.
The first form misread one cursor of 0.3 in 8,000: [B549](549-old-cursor-read-as-pair.md).
