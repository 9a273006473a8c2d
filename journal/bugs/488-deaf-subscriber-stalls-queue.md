# B488: a waiter that has not read a large message holds up later waiters

Found by a tester of the fixes for blocking commands, after the review of 0.3.0. It is open.

## How it shows

A client subscribed, waited in `BLPOP` for `urgent` and 600 other lists, and froze. A message of 60 MiB was published to it; 20 MiB was not enough. Another worker's `BLPOP urgent usual 2` answered nil, although both lists had jobs. Nothing was lost.

0.3.0 also leaves `urgent` stuck, but serves the worker from `usual`. So B310's fix, by which a waiter does not skip to a later key, has made this wider.

## Cause

By reading: `run_blocking` looks at the unsent replies only before it parks, and a message of any size can be copied to an empty output afterwards. A command with so many keys must take its turn on its own connection. That pauses for its output before it comes to the command, and later waiters stay behind it.

## Fix

None has been tried. A parked command could take its turn whatever its output holds, or give its turn up. The first touches the bound on clients' memory, and the bug was found too late to test that.

## What failed or was rejected

- Leaving large messages in the mailbox while a command is parked. A subscriber that does read would not get them until its pop ended.
- Undoing B310's fix. That bug gives wrong answers in plain use.

## Test

`tests/bugs/queues/deaf_subscriber_stalls_queue.py`, which is expected to fail.
