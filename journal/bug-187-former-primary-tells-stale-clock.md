# B187: a former primary's clock let a successor step over the hidden lag (open)

Found by a tester of the mend of [B178](bug-178-one-slow-backup-and-late-clock.md).

## How it showed
The primary was cut off. Its successor had a wall clock 0.4 s behind and a link as slow, gave out a lock of 3 s, and died as the first came back. The lock had a second holder after 2.60 s, 5 times in 6.

## Cause
The node that last set deadlines tells their clock, and others may step as far as that. One that had never heard its successor still told its own, which did not lag.

## Test
`tests/bugs/former_primary_tells_stale_clock.py`.
