# B626: on a full disk, a deletion fails waiters that it has nothing for

A tester read it in the code, and its fixer reproduced it.

## How it showed

Ten workers waited in `XREADGROUP` or `BLMOVE`. The disk filled, and the operator sent `XTRIM`, and `FLUSHDB` in another database. All ten got `-TRYAGAIN`.

## Cause

Any write to a waiter's key gives it a turn. That was refused as a write before it had looked.

## Fix

A waiter's turn may look, and is refused only at its commit, if it has found something. Such a waiter is still refused: if it kept its place, it would hold up pops that free room.

## Test

`tests/bugs/queues/deletion_on_full_disk_fails_waiters.py`, which fails on the build before the fix.

## Cost

Not measured.
