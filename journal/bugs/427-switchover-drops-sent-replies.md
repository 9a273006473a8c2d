# B427: a switchover destroys replies that a client is still reading

Found by a tester of clients and connectors, in the first tests after the review of 0.3.0.

## How it shows

A worker kept 100 `LPOP`s of 16 KiB in flight, and took 0.1 s for each. Two seconds after a planned switchover it was reset. 110 jobs had left the list, and it had got 35.

## Cause

A closing connection was dropped 2 s after its last reply had been given to the kernel, which holds megabytes. The client's next request then drew a reset, and the kernel dropped the rest.
By reading, the 10 s for a client that reads nothing were also counted from the last write to the socket. A steady reader can go longer than that without making room for one.

## Fix

Both waits go by what the kernel has yet to deliver. The connection stays for as long as that shrinks, and the 2 s begin when it is empty. A node that is stopping counts it as owed too, up to its own deadline. A closing connection gives up its subscriptions and prefixes at once.

## Test

`tests/bugs/clients/switchover_drops_sent_replies.py`, which fails on 0.3.0. No test has the second cause, or the stopping node.

## Cost

A client that reads slowly keeps its place for longer. One `ioctl`, which is the server's second use of `unsafe`.
