# B114: redis-py and node-redis never left a primary that was cut off

Found by a tester of the clients.

## How it showed

The primary lost its peers and the coordinator, but not its clients. There was a new one within 2 s, and neither client wrote anything in the 30 s that were watched.

## Cause

redis-py looks for the master only after `READONLY` or a closed connection. The old primary could not learn of its successor, so it answered `NOREPLICAS` and kept its connections.

node-redis moves to the next Sentinel only after an error, and a node that was cut off answered `SENTINEL master` with `s_down`.

## Fix

A primary needs a backup, so there can be one unknown to a node only if two members are out of its reach. Such a node now answers `SENTINEL master` with an error.
If it lacks the coordinator too, and has had no lease for 0.9 s, it closes each data connection once it has answered. A primary that has only lost its backups keeps them, since the coordinator shows that there is nowhere else to go.

That was not enough for node-redis, which reconnects to the same node without asking. Its settings now include `scanInterval`, which alone was not enough either.

## Test

`tests/bugs/clients/stock_clients_cut_off_primary.py`, for both clients. It fails without the fix.

## Cost

While all backups and the coordinator are down, the primary's clients reconnect for each request.

## What remains

Nothing. It was feared that node-redis would stay with a Sentinel that has lost its link to the primary alone, but the fix for B134 covers that.
With only that link cut, the Sentinel gave the error, and node-redis had one failed write and went on, in two runs of two. For redis-py's `slave_for` see [B127](127-redis-py-stays-on-stale-backup.md).

## Attack

A tester dropped the primary's traffic in silence, where the script closes its connections. redis-py, node-redis and ioredis all followed. Where only some calls were refused, the primary stayed, and their writes went on.
With the silence in one direction only, node-redis stayed behind: [B134](134-node-redis-one-way-cut.md).
