# B432: the manual's recipe for redis-rs hangs on a frozen node

Found by a tester of clients and connectors, in the first tests after the review of 0.3.0.

## How it shows

With the first node of its list stopped, a mere backup, `get_connection` was still waiting after 25 s.

## Cause

The library's blocking `SentinelClient` asks the nodes in order, and has no timeouts.

## Fix

The manual's recipe asks each node itself, with timeouts on every connection.

## Test

`tests/bugs/clients/redis_rs_hangs_on_frozen_node.py` compiles the manual's own text. It failed with the old recipe in the tester's runs.

## Cost

The recipe is longer.
