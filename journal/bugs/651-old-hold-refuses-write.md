# B651: a write is refused at once, for a hold of a reading script long before

Found by a tester of [B627](627-reading-script-refused-as-write.md)'s fix, which caused it. It was never released.

## How it showed

A script was held back for 0.1 s, and answered as a read. 4 s later its connection's `SET` met a brief overload, and got `-TRYAGAIN` at once.

## Cause

Only a write that succeeded made the connection forget when it was first held back.

## Fix

So does a request that was held as a write, and ends as a read. By reading, the time still stays after a write that was refused, as it did before B627's fix.

## Test

`tests/bugs/scripting/old_hold_refuses_write.py`. Its finder saw it fail.

## Cost

In a lasting overload, each such script waits 0.1 s.
