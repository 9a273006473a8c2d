# B681: a cache keeps an expired key whose deadline its own client has set

Found by a tester of clients. It is a gap in the fix of [B616](616-cache-keeps-unswept-key.md).

## How it showed

With `NOLOOP`, a client read a key, wrote it with `SET EX`, and read it again. A slow script held the sweep back. 5 s after the deadline reads answered nil, and the client had not been told.

## Cause

The table noted a key's deadline only at the first read, and with `NOLOOP` an entry outlasts its client's own write.

Looking for the same mistake found four more ways to a wrong deadline:

- A block or script reads a key, and then gives it a deadline.
- A read of several keys follows a pipelined write, and takes their headers from the readable prefix, which lacks it.
- A blocked `XREAD` is served on another thread.
- An entry outlasts writes that a feed has skipped. This one was only read, and has no test.

## Fix

In each of these cases the entry is marked. A thread looks up the deadlines of marked entries twice a second, once the write is readable.

## On the way

Taking the deadline from the client's next read is not enough, since such a client need not read again. Invalidating the key at its own write would undo `NOLOOP`.

## Test

`tests/bugs/messages/noloop_keeps_unswept_key.py`. All nine of its caches were wrong on the build before the fix, in 3 runs of 3. One of them was told of a key whose deadline it had taken away.

## Cost

A tracked key that its client writes under `NOLOOP` is read once more, at most twice a second. An entry also keeps the key's stored name, where that is another, so fewer keys outside database 0 fit in the table.
