# B279: one session's `SELECT` sent another's writes to the wrong database

Found by a tester, in the review of 0.3.0.

## How it showed

One session ran a block with `SELECT 1`. Another's acknowledged `SET` was then missing from database 0.

## Cause

Sessions share a pool of connections, and `Node.ask` gave a connection back as the block had left it.

## Fix

An idle connection is always as it was opened. The session remembers its database. A request outside the cluster's own database is sent after a `SELECT`, and any request with a `SELECT` is followed by one that undoes it, in the same round trip.
The other commands that change a connection (`CLIENT TRACKING`, `REPLY`, `SETNAME` and the like) are refused before they are sent.

## Test

`tests/bugs/clients/python_select_leaks.py`, and `test_a_select_lasts_for_its_session_alone` in the package's tests. Both fail on 0.3.0's package.

## On the way

Ending a `SELECT` with its block was simpler. But `session.select(1)` would then answer `True` and do nothing, and the session's next write would go to database 0.
The undoing is outside the block, since a repeat under `ONCE` on 0.3.0 skips a block's `SELECT`s (B270), and a refused block runs none.

## Cost

Two more commands for each request of a session that has left the default database. Not measured.
