# B617: a connection that waits in a command is sent only the first of a burst of large pushes

Found by the fixer of [B609](609-deaf-waiter-loses-its-place.md).

## How it showed

A subscriber waited in `BLPOP jobs 0`. Of 40 messages of 100 KB, it had one after 4 s.

## Cause

Pushes wait in the mailbox until the output has room. Sending made room, but brought another visit only if no request was waiting.

## Fix

It brings one whenever there is mail.

## Test

`tests/bugs/messages/blocked_subscriber_misses_messages.py`, which fails on the build before the fix.

## Cost

Not measured.
