# B379: waiting writers take every thread, so `SCAN` and large reads hang

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

While a script holds back all writers, 80 clients each send a large `MSET`. `SCAN` and a `GET` of 1 MB then wait for the script too, though the manual says that reads go on.

## Cause

A slow write waits for its reservation on its own thread, and reads needed a thread from the same pool.

## Fix

A slow write needs a permit, of which there are as many as the pool had threads, and the pool has an eighth more. Writes queue for the permits in order, without a thread.
The runner asks for one when its job really writes, so a script that only reads needs none.

Polling for reservations without a thread was rejected, since a waiter would lose its place, and could starve.

## Test

`waiting_writers_stop_reads.py`, in which the reads take 0.01 s against 3.2 s.

## Cost

A slow write that follows a slow read on one thread changes threads, and a script that finds only there that it writes repeats its reads once. Not measured.
