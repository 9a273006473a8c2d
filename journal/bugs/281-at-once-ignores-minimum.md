# B281: a read-only user's `AT n … ONCE … GET` is answered below position n

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

On a backup, about half of 2,000 such reads missed the acknowledged write whose position they named.

## Cause

`AT` took any `ONCE` for a write, and so did not wait, since a backup would refuse it. But a user who may not write gets no ticket, and the command ran as a read.

## Fix

[A request is judged by what it does](../decisions/what-a-request-does.md): the runner waits for the position, and asks the job itself whether it writes.

## Test

`at_once_ignores_minimum.py`, and `a_readers_once_is_a_read_and_waits_for_its_position` in the tests of users.

## Cost

Not measured. The check has moved, and none was added.
