# B274: the feed's check took its own probe's flush for one that nobody had sent

The fault was the test's. `check-backup` was right.

## Who found it

It first showed in [a run of the feed's check under heavy load](../measurements/heavy-load-checks.md), with seed 50109. A tester of archives found the cause, in the review of 0.3.0.

## How it showed

`check-backup` listed one flush more than the judge knew of, just after an election, so `restored_point` failed.

## Cause

After a fault of a zone, the run probes for a primary by writing. `FeedRun` inherited that probe from the queue's check, where 3% of the blocks also have a `SWAPDB 5 6` or a `FLUSHDB`.
The feed's judge knows only the flushes of database 0.

## Fix

Every `MixedRun` probes with a `PUBLISH`, as the keyspace's check already did. It is a write that has to be committed, and it changes no key.
The judge, the faults, the limits and the clients' load are unchanged. Teaching the judge to excuse flushes of databases 5 and 6 was rejected, since that would be less strict.

## Test

`tests/promises/feed_check.py ABREAST --seed 364 --faults shut_down`, or seed 629. The first probes of both swap or flush. The product is unchanged, so it cost nothing.
