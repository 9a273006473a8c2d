# B609: a waiter that has not read a large message is overtaken

Found by a review of the edits to tests and promises. [B488](488-deaf-subscriber-stalls-queue.md)'s fix caused it, and no release has it.

## How it showed

The earlier of two waiters had an unread message of 60 MiB, and got the second job.

## Cause

Such a waiter left its queues, so as not to hold them up.

## Fix

It takes its turn, whatever its output holds, and ahead of a push that waits for memory. Stepping aside is gone.
B488 rejected this, since it adds a reply to a connection that is past its share. But it is one reply, and is drawn from the budget like any other.

## Test

`tests/bugs/queues/deaf_waiter_loses_its_place.py`, plain and with `large`. Both fail on the build before the fix.

## Cost

A job may be given to a client that is not reading, as in Redis.
