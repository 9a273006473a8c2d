# B543: a switchover stays with a nominee that is far behind

A lead of a tester of the fixes to failover, from reading. It was shown in the simulator, and not staged on real processes.

## How it showed
The first backup to make its trial swap had fallen seconds behind. The switchover failed after 10 s, though the other backup could have taken over.

## Cause
The next backup was nominated only while none was ready, and a ready one was then waited for until it was close.

## Fix
A nominee counts as ready only while it is close.

## Test
`a_switchover_passes_over_a_nominee_that_is_ready_but_far_behind`, which was written first and failed.

## Cost
None.
