# B640: a pop behind replies that await their commit takes a job for a worker that has closed

Found by a tester of [B603](603-pop-behind-wait.md)'s fix.

## How it showed

While both backups paused for 0.85 s, ten workers each sent a write, a `GET` of 40 KB and `BLPOP`, and closed. Ten jobs were popped at the commit. 0.3.0 has it too.

## Cause

Every wait for replies to leave was taken for a wait for the client, and so was not timed.

## Fix

It is one only if a reply is ready to be sent.

## Test

`tests/bugs/queues/pop_behind_held_replies.py`. Its finder saw it fail.

## Cost

[B614](614-held-pop-cuts-half-closed-pipeline.md) covers that wait too.
