# B303: a `BCAST` listener is not told that its node is stale

Found by a tester of stock clients, in the review of 0.3.0.

## How it shows

One connection listened with `BCAST`, and the application read on others. 15 s after the node was cut off and the key had changed, the listener had heard nothing, and still got `PONG`.

## Cause

A stale node invalidated only if a connection with tracking on had run a data command. By reading, it also did nothing while it refused reads because it was outvoted, or may have been paused.

## Fix

Anything may have been cached once the node has been seen fresh, has answered any data command, or has taken a new listener. The second covers a moment of freshness between two looks. Every reason for refusing reads counts as stale.

## Test

`bcast_listener_misses_staleness.py`, and `a_listener_that_reads_on_other_connections_hears_that_its_node_is_stale` in `crates/abreast/tests/contract/tracking.rs`. Both fail on 0.3.0. No test has an outvoted node.

## Cost

A client that has read nothing gets one needless push each time that its node goes stale.
