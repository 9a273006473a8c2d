# B528: a page of `CHANGES` outlasts its client's timeout, again and again

Found by a tester of the clients.

## How it showed

A consumer with a pattern was 270 MB of names behind. One page took 3 s despite `BLOCK 500`, so with a `socket_timeout` of 1 s it never advanced.

## Cause

B430's fix ended a page at a third of the CPU limit. That is 10 s, twice the timeout that the manual gives its clients.

## Fix

A page ends after 0.1 s. Its reply has the position that it reached.

## Test

`tests/bugs/clients/python_feed_stuck_on_slow_page.py`. Its finder saw it fail four times on the build before the fix.

## Cost

A consumer that is far behind makes more requests.
