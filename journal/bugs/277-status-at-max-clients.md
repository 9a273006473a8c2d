# B277: `status` said "cannot reach" of a node at `--max-clients`

Found by a tester, in the review of 0.3.0.

## How it showed

With a password, 20 of 20 tries said "Connection reset by peer".

## Cause

The node does send its reason. But the client library opens with two `CLIENT SETINFO`s and ignores their errors, so it took the reason for the first reply, and failed on the second.

## Fix

Those are turned off. The tools send the first themselves, and pass on that one error.

## Test

`tests/bugs/operations/status_at_max_clients.py`, which fails on 0.3.0.

## On the way

The find guessed that the reset destroyed the reply. Greeting with `ECHO` took the tools' `lib-name` out of `CLIENT LIST`, and two tests of import that look for it failed. Without any greeting, a frozen node would have counted as reached, and the first request may have no time limit.

## Cost

None. A caller that expects TLS still cannot be told why, and the node's log says so.
