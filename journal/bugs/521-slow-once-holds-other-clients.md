# B521: a slow request under `ONCE` holds up other clients of its table

Found by a tester who checked a record of requests against the promises.

## How it showed

8,000 clients wrote their own keys under `ONCE`, and another ran a script of 4 s on a private key. The script took 8.1 s, and a stranger's `SET` 4.0 s, as on 0.3.0.

## Cause

Clients share 1,024 tables, and the table counted as one of the request's keys. So a stranger's write spoiled the first run, and the second reserved the table.

## Fix

A slow run does not name the table. It reads the newest versions of its client's objects, keeps a hash of each, and compares those once it has the table's lock. Only if one has changed does it run again with the table reserved.

## Test

`tests/bugs/requests/slow_once_holds_other_clients.py`, which the tester saw fail.

## On the way

Comparing only the client's head was rejected: a number that comes out of order can leave the head as it was.

## Cost

A slow request whose own client writes meanwhile, on another connection, still reserves the table for its second run. Quick requests do one more test for each read of the table. Not measured.
