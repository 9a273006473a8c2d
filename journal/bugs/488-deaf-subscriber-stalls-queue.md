# B488: a waiter that has not read a large message holds up later waiters

Found by a tester of the fixes for blocking commands, after the review of 0.3.0.

## How it showed

A client subscribed, waited in `BLPOP` for `urgent` and 600 other lists, and froze. A message of 60 MiB was published to it; 20 MiB was not enough. Another worker's `BLPOP urgent usual 2` answered nil, although both lists had jobs. Nothing was lost.

0.3.0 also leaves `urgent` stuck, but serves the worker from `usual`. So B310's fix, by which a waiter does not skip to a later key, has made this wider.

## Cause

By reading: `run_blocking` looks at the unsent replies only before it parks, and a message of any size can be copied to an empty output afterwards. A command with so many keys must take its turn on its own connection. That pauses for its output before it comes to the command, and later waiters stay behind it.

## Fix

A waiter whose connection cannot come to its command steps aside. Whenever a session pauses for its output, or for the memory of a push, and its parked command has a turn or is due one, the command leaves all its queues.
When the connection next comes to it, it begins again as a new command would, with its old deadline. It makes that attempt even if the deadline has passed, so it does not answer nil beside a job.

## What failed or was rejected

- Taking the turn whatever the output holds. That would add a reply of up to 64 MiB to a connection that is already past its share.
- Leaving large messages in the mailbox while a command is parked. A subscriber that does read would not get them until its pop ended.
- Undoing B310's fix. That bug gives wrong answers in plain use.

## Test

`tests/bugs/queues/deaf_subscriber_stalls_queue.py`, which fails on the build before the fix. It also requires a job for the frozen client, once that reads again.

## Cost

Such a waiter lost its place in the order of arrival, until [B609](609-deaf-waiter-loses-its-place.md) replaced this fix. One with few keys is served by the pushing thread, and keeps it.
