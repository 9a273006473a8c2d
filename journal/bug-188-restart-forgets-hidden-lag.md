# B188: a restart of all nodes forgets the hidden lag (open)

The mend of [B178](bug-178-one-slow-backup-and-late-clock.md) left it, and a tester then staged it.

## How it showed
The primary's wall clock was 0.5 s behind, and one backup's link as slow. It gave out a lock of 3 s, and all nodes were killed and started with the link clear. The lock had a second holder after 2.51 s, 2 times in 2.
It lasted 2.86 s if only the primary restarted, and 3.01 s with right clocks or quick links.

## Cause
The hidden lag is kept only in memory, so the nodes step over it as they start.

## Fix
None was tried, for want of time. The lag would have to be saved before a deadline is set by it, which changes a format.
To assume the most at every start would need no such change. But deadlines would then be refused for up to 10 s after every restart of all nodes.

## Test
`tests/bugs/restart_forgets_hidden_lag.py` is expected to fail.
