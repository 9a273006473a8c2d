# B346: workers that were forked during an outage never found the primary

Found by a tester of clients, in the review of 0.3.0.

## How it showed

About 9 of 10 workers got only `Unavailable` from a healed cluster.

## Cause

A child inherited the lock around the search for the primary as held, without the thread that held it.

## Fix

Each process has a lock of its own, found by its id, as each has its own tickets.

## Test

`tests/bugs/clients/python_fork_never_finds_primary.py`, and `test_a_process_that_is_forked_during_a_refresh_finds_the_primary` in the package's tests. Both fail on 0.3.0's package.

## On the way

`os.register_at_fork` cannot be undone, so it would need a weak set of all clusters.

## Cost

One `getpid` a request.
