# B475: pops that come during a lapse of the lease are served in a random order

Found by a tester of the fixes for blocking commands, after the review of 0.3.0. [B428's fix](428-job-workers-exit-at-failover.md) caused it, and no release has it.

## How it shows

Both backups stalled for 1 s, and eight workers sent `BLPOP`, 50 ms apart. Jobs 0 to 7 later went to them as 7, 0, 1, 5, 6, 2, 3, 4.

## Cause

Each held command looked for the lease every 5 ms. They joined their queues in the order in which they saw it return.

## Fix

A command that finds the lease lapsed takes a place in the node's `LapseLine`. It makes its first attempt only after those before it. Commands that come after the renewal wait until the line is empty.

## What failed or was rejected

- Joining the keys' queues at once. Only an attempt gives a command's timeout and group, and an attempt needs the lease.
- Giving places to commands that come after the renewal. Under load the line might never empty, and all blocking commands would run one at a time. So those that come while it empties have no order among themselves.
- Keeping the place if the first attempt has to pause, as for the disk. That would hold up the waiters of every other key. Such a command is ranked from the end of that attempt, as it is when there is no lapse.

`CLIENT UNBLOCK` does not find a held command, and its timeout starts at its first attempt.

## Test

`tests/bugs/queues/held_pops_lose_their_order.py`. The tester saw it fail in 3 of 3 runs on the build before the fix.

## Cost

Each blocking command on the primary takes one more short lock. That was not measured. If a held command's connection is stuck, later blocking commands wait for it, until 3 s after it came.
