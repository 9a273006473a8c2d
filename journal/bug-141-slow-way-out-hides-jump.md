# B141: a slower way out hides a jump of the clock

Found by an attack on the fix for [B113](bug-113-slower-link-refuses-deadlines.md), which caused it. **Open.**

## How it showed
What the primary sent began to take 0.45 s, its clock jumped by as much, and a second later the link cleared. Locks that were due up to a second after that, at least, ended 0.32 to 0.37 s early.
Before B113's fix none was over 0.15 s early, and without the jump none is early.

## Cause
Every stamp and echo is then just what a slower way in would give, and the fix counted that time as proven.

## What was mended
The time is now only *excused*. The log is given it, but it can still be refuted, and so the jump is taken back when the link clears. Later keys end on time.
While the link is slow, the end of a key takes about as long to commit as it is early.

## What remains
The log's time cannot go back, so a key that is due in the half second after the link clears still ends up to 0.39 s early.
The two cases cannot be told apart until then. The node's own wall clock would tell only if it had not jumped too.

Undoing B113's fix would close this, and have deadlines refused for 4 s whenever a link slows. It was kept, since that takes one ordinary fault, and this takes two of the same size within a second or so.
Not tried: giving the log half of the excused time, and letting deadlines be set while it lags by the other half. Each case would then be off by under 250 ms, with no margin for drift.

## Test
`tests/bugs/slow_way_out_hides_jump.py clearing` is expected to fail. Its mode `later` and `a_jump_that_a_slow_way_out_hid_is_taken_back_when_that_clears` fail without the part that was mended.

## Cost
None known.
