# B604: a pop takes a job for a worker that has closed only in TLS

Found by a tester of clients, TLS and rights.

## How it showed

[B537](537-locked-pop-serves-closed-worker.md)'s scene lost ten jobs with redis.asyncio over TLS. 0.3.0 has it too.

## Cause

asyncio sends `close_notify`, and keeps the socket open until that is answered. The node looked only for TCP's end.

## Fix

Either counts. While a request is held up, TLS decrypts what its own buffer has room for, even if the session is on another thread.
An alert behind more unread input than that is seen later, as TCP's end is behind a full window.

## Test

`tests/bugs/queues/tls_close_pops_job.py`. Its finder saw it fail.

## Cost

Not measured. It reads only when the socket has something.
