# B431: redis-py's cluster client cannot publish

Found by a tester of clients and connectors, in the first tests after the review of 0.3.0.

## How it shows

`publish` and `spublish` raised "No way to dispatch this command" through the cluster port.

## Cause

That library routes by `COMMAND`, which gave no `pubsub` flag, and no places for shard channels. A backup's `MOVED` for `SPUBLISH` also named slot 0.

## Fix

`COMMAND` gives both, and `MOVED` names the channel's slot. The `_RO` scripts gained `readonly`, and the `FUNCTION`s that write gained `write`, which the tester's comparison with Redis found missing too.

## Test

`tests/bugs/clients/cluster_publish_raises.py`, which fails on 0.3.0. `commands_are_described_as_cluster_clients_need` compares those rows with Redis's.

## Cost

None.
