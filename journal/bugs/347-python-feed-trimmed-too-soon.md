# B347: `Changes` raised `Trimmed` while the node with the log was restarting

Found by a tester of clients, in the review of 0.3.0.

## How it showed

`poll()` raised after 0.6 s of its 10 s. The same position listed 300 changes 0.3 s later.

## Cause

One node's second `TRIMMED` was taken to mean that all had been asked. Those that were down or loading had not answered.

## Fix

`Trimmed` is raised once every member has said so. At the timeout it is raised only if the primary has, and otherwise the error is `Unavailable`.

## Test

`tests/bugs/clients/python_feed_trimmed_too_soon.py`, and `test_it_waits_for_a_restarting_node_that_has_the_log` in the package's tests. Both fail on 0.3.0's package.

## On the way

Always raising `Unavailable` at the timeout would stop a consumer for as long as one member stayed dead.

## Cost

With a member down, `Trimmed` takes the whole `timeout`.
