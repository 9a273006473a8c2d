# B512: small writers that wait for one key take every thread for writes

Found by a tester of the promises.

## How it showed

A script of 6 s held `views`, and 100 clients waited in `INCR views`. Another client's `SET` of 300 KB, to another key, took over 5 s. [B379](379-waiting-writers-stop-reads.md)'s fix had kept threads only for reads.

## Cause

A waiter polls until two slow writes have ended, and then takes a thread to queue on, lest it starve. Any two count, so the large writes themselves sent all the waiters to the threads.

## Fix

Such waiters may have half of the threads for writes. The rest go on polling.

## Test

`tests/bugs/requests/waiting_writers_stop_large_writes.py`, which fails on the build before the fix.

## On the way

Counting only the slow writes of the waiter's own keys would mend this scene, but not one in which slow scripts follow each other on that key.

## Cost

Behind an unbroken run of slow writes of one key, half as many small ones queue at a time.
