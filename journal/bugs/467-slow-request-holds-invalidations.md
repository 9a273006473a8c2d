# B467: a slow request holds its connection's invalidations up

Found by a tester of the fixes for caches, after the review of 0.3.0.

## How it showed

A connection with a cache ran a script of 10 s. The invalidation of a key that changed meanwhile came only at its end.

## Cause

The session, with its output, goes to the slow request's thread.

## Fix

Meanwhile the worker writes "invalidate everything" straight to the socket, once a second, if any invalidation has come for the connection that has not been sent. The exact invalidations still follow the reply.
Before that it sends the replies that the socket had yet to take, which it shares with the session.

## What failed or was rejected

- Sending the exact invalidations early. The slow reply may hold an older value, and would be cached after them.
- The first fix asked whether the connection itself had tracking on, and had sent all its replies. That left out one that only takes another's `REDIRECT`, and one with unsent or held replies. It also emptied caches when nothing had changed. Asking the mailbox covers all of these.

## Test

`tests/bugs/messages/slow_request_holds_invalidations.py`. With `redirect` or `unsent` it fails on the first fix, by 8 and 11 s, and with neither on the build before that.

## Cost

A request that takes over a second empties its connection's cache, if one of the cached keys changes meanwhile.
