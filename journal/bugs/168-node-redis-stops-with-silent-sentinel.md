# B168: node-redis stopped while its first Sentinel was frozen or dead

Found by a tester of the clients. The setting that [B114](114-clients-stay-with-cut-off-primary.md) added caused it.

## How it showed

With the advised settings no command got an answer or an error in 28 s, even when that node was only a backup.

## Cause

Every command waits for the scan in progress, and every scan calls the first node anew. A frozen node had no timeout. A dead one had 5 s, by when the next scan was due, so that it all began again.

## Fix

The advised settings give calls to Sentinels 2 s, and scan every 8 s. That also covers a node that has opened its port and is still starting.
Timeouts of 0.5 s were tried first, and failed B126's script once in eight runs on an overloaded machine. A process that is short of CPU times out by its own fault, and each timeout starts a scan that costs more CPU, for 15 s and more.

The page's watcher now checks `getMasterNode()`, which is undefined during a failover.

## Test

`tests/bugs/clients/node_redis_frozen_sentinel.py`, which fails with `earlier`. The scripts of B114, B126 and B134, and `node_redis_writes_twice.py`, have the new settings.

## Cost

When that node goes silent, the library scans several times, and commands pause for about 9 s. Then they wait for 2 s in every 8. Leaving a primary that is cut off takes up to 7 s longer.
A process that often stalls for over 2 s would meet the same storm of scans.

## Attack

The fix was incomplete. A client that connected to the primary between its freeze and the failover got neither an answer nor an error until the thaw, in four runs of four.
The kernel accepts the connection, the handshake had no timeout, and every scan and command waits behind it. The advised settings now give the primary 5 s too.
`tests/bugs/clients/node_redis_frozen_handshake.py` shows it, and fails with `earlier`. The cost is that a command fails after 5 s of silence, so `AT` and `WAIT` must time out sooner.
A client that was itself stopped for 7 s got that error, and wrote again within 1.3 s.

B126's script runs eight clients in one process. With the first new settings it had found some of them silent for 15 s in one run of 18, on a machine with ten times more work than cores.
The tester put that down to the load: it passed 36 runs of 36 with the new settings, and now has them.

An attack on the second mend found [B198](198-node-redis-returns-to-old-primary.md) and [B201](201-node-redis-timeout-never-fires.md). No write was applied twice in 19 stalls.
