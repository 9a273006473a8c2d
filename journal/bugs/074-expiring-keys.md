# B74: a command over thousands of expiring keys was refused every time

Found by the review of a240445.

## How it showed
`tests/bugs/requests/expiring_keys_starve_large_commands.py`: `MGET`, `DEL` and a block over 50,000 keys got `TRYAGAIN` five times out of five.

## Cause
A transaction is outdated once the log's time passes a deadline that it took to lie ahead, and one passed during every attempt. A read that met such a deadline became a transaction.

## Fix
A slow read is judged by when it began. If it met a deadline before that, it appends a tick, waits for it, and reads a new snapshot. Only if nothing commits for 2 s does it become a transaction.

A slow write that has been outdated twice judges deadlines by a time at which it expects to have finished, and waits for the clock to reach that time before it takes its position.
The sequencer's check is unchanged, so no key is revived, and none expires early. Aiming alone missed in 3 of 9 requests beside steady writes, on a machine with five threads to a core, since the next deadline was a millisecond later.
So from the time aimed at until that write has finished, records of a later time wait, for about 50 ms at most (`Sequencer::hold_time`).

## Test
In `server/src/execute/slow/tests.rs`: `a_write_among_keys_that_keep_expiring_is_answered`, `a_read_among_keys_that_keep_expiring_is_answered_without_locks` and `a_slow_write_does_not_revive_a_key_that_expired_while_it_ran`.

## Cost
Such a write waits for at least half as long again as it ran, with its keys reserved, and spins for the last 3 ms. All other writes can pause for about 50 ms at its end. Every record reads one more word. Speed was not measured.

## What remains
A write whose runs keep taking far longer than the one before still misses. It has eight in all, and then gets `TRYAGAIN`, having written nothing.
That was looked at again, and not filed, since no script could show it. From its second run the write's keys are reserved, so its work stays the same. Its six aims allow 1.5 to 4 times the last run,
so to miss them all the same work would have to become some 300 times slower, step by step, on a primary that keeps its lease.
A third reader agreed. It can also miss if its thread loses its core for over 50 ms at the end of all six runs. That breaks no promise: the answer is true, and the next try starts afresh.

## Attack
An independent review had three clients send blocks of `MGET` over 8,000 keys, `PERSIST` and up to seconds of other work, with a deadline in every millisecond, beside steady writers and a reader on each of three nodes.
All 191 blocks were answered, the slowest in 9.6 s. No key was gone over 5 ms before its deadline, none came back on any node, and `verify` passed. The steady writers waited 0.25 s at worst, on an overloaded machine. Nothing was changed.

A second review found a write that missed in all eight runs: a block of `EXISTS` over 400,000 expiring keys and one `SET`. The aim took validating to be as quick as encoding, and here it took 0.2 s while encoding took none.
Now a run that aims has its keys reserved and is not validated, and its locking is timed. The test is `a_write_that_is_slow_to_lock_among_keys_that_keep_expiring_is_answered`, which failed without that.
