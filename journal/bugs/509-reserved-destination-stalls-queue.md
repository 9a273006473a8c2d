# B509: behind a waiter that is held up, `BLPOP` answers nil on a full list

Found by a tester of the promises.

## How it showed

A worker waited in `BLMOVE jobs working:a`, and a slow script had reserved `working:a`. `BLPOP jobs 0.1` and `BLPOP jobs other 0.1` both answered nil, with 100 jobs in each list. 0.3.0 served the second from `other`, so B310's fix had widened this.

## Cause

A timeout waited 1 s for earlier waiters' turns, and then answered nil without having seen an empty list. Any turn that waits so long does this: for a key, a thread, memory or an overloaded primary.

## Fix

Such a command makes one last attempt that defers to nobody, and answers nil only if that finds nothing. A waiter that has stepped aside (B488) follows the same rule.

## Test

`tests/bugs/queues/reserved_destination_stalls_queue.py`, which fails on the build before the fix.

## On the way

Passing over any waiter whose turn takes half a second was worked out and dropped. When all wait for the same destination, or for an overloaded primary, it would shuffle their order for nothing. So a later waiter with no timeout still waits for the first, as long as the script runs.

## Cost

A command that is 1 s past its timeout can overtake an earlier waiter.
