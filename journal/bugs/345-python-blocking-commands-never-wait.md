# B345: `blpop` with no time limit gave `None` at once

Found by a tester of clients, in the review of 0.3.0.

## How it showed

`session.blpop("jobs", timeout=0)` gave `None` in 2 ms. `xread(block=…)` did not wait either.

## Cause

Every command was wrapped in `MULTI`, where nothing waits.

## Fix

A lone command that the nodes flag as `blocking` is sent bare, under `AT` and `ONCE`. While it waits, the package sends `PING` on another connection each second. An answer renews the request's `timeout`, and silence makes it go on to the next node.
`XREAD`'s `$` is first turned into an id, since asking a second node for `$` would skip what was added in between.

## Test

`tests/bugs/clients/python_blocking_commands_never_wait.py`, and `test_a_wait_that_loses_its_node_misses_nothing` in the package's tests. Both fail on 0.3.0's package.

## On the way

| option | why not |
| --- | --- |
| Waits shorter than `socket_timeout` | Each loses the waiter's place in the queue, and logs a record under `ONCE`. The package would have to parse ten commands' timeouts. |
| No timeout on the socket | A frozen primary would hold a worker for ever. |

## Cost

One `PING` a second for each waiter, and one more round trip for `XREAD … $`. After a failover the command's timeout starts again.
