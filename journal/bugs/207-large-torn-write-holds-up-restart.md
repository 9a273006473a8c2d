# B207: a crash during one large write holds up the restart

**Found by** a tester, in an attack on the third fix for [B131](131-sound-records-not-found.md). It came with the second, and the third made it slower.

## How it showed

Three nodes were killed during one `SET` of noise, which was never confirmed. There was no primary for 17 to 19 s at 16 MiB, and for about 90 s at 60 MiB. Nothing was lost.

## Cause

The election waits for the search for a torn group. Every copy lacks the batch's end, so no join can succeed. But each search of each pair of copies makes at least 256 tries, each a pass over the whole batch.

## A fix that was undone

Copies were not searched if all ended in a sector or more of zeros, and agreed as far as each went. In single runs the restart then took 2.0 and 3.3 s at 16 MiB, and 9.9 s at 60 MiB.
Logs that lack blocks in the middle, as after a power cut, gained nothing.

A tester's attack showed that it lost confirmed writes: [B219](219-shortcut-loses-join.md). That is worse than a slow restart, so it is gone.
All that stays is that a try changes its part many bytes at a time. The fix for [B221](221-join-depends-on-first-copy.md) adds two searches for three copies.
In single runs on a busy machine the restart now took 41 s at 16 MiB, and 130 s at 60 MiB.

## What else was weighed

- Keeping the shortcut above 1 MiB, or fewer tries for large batches. Either gives up a confirmed write that can be joined.
- Remembering the pairs that have failed would lose nothing. It was not tried, for lack of time.

## Test

`tests/bugs/log_repair/large_torn_write_holds_up_restart.py cut 32` and `holes 32` are expected to fail.

## Outcome

Mended by [checks for each piece](../decisions/log-checks.md). A join makes one pass over each set of copies, and stops at the first piece that it cannot solve. The three cases of the script pass, and so does B219's.
