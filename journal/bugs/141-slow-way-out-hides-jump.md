# B141: a slower way out hid a jump of the clock

Found by an attack on the fix for [B113](113-slower-link-refuses-deadlines.md), which caused it.

## How it showed
What the primary sent began to take 0.45 s, its clock jumped by as much, and a second later the link cleared. Locks that were due up to a second after that, at least, ended 0.32 to 0.37 s early.
Before B113's fix none was over 0.15 s early, and without the jump none is early.

## Cause
Every stamp and echo is then just what a slower way in would give, and the fix counted that time as proven.

## Fix
First the time was only *excused*: the log was given it, and it was taken back when the link cleared. Later keys then ended on time. But the log's time cannot go back, so a key that was due in the half second after that still ended up to 0.39 s early.
The two cases cannot be told apart until then. So B113's fix was undone.

## Test
`tests/bugs/clock/slow_way_out_hides_jump.py`, with `clearing` and `later`. Both fail on 9efa409.

## Cost
B113 was open again, until it was mended in a way that gives the log no such time.
