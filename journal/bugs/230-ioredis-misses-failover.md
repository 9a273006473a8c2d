# B230: ioredis missed a failover, and stayed with a silent primary

Found by a tester of the clients.

## How it showed

The backups were restarted in turn, and then the primary froze. With the advised settings, every command of ioredis 6.2 timed out for the 20 s that were watched, though there was a new primary.

## Cause

Only `+switch-master` made it leave a silent node: `commandTimeout` fails a command and keeps the connection. The failover detector waits a minute before it subscribes again, and never hears what it has missed.

## Fix

The advised settings include `socketTimeout: 5000`, as those for version 5 already did with 3000.

## Test

`tests/bugs/clients/ioredis_waits_for_one_node.py silent` runs the page's own code, and fails on the earlier page. `twice` loses the replies to a write and to a block, and sees that the reconnection sends neither again.
That fails if `autoResendUnfulfilledCommands` is turned on.

## Cost

A connection that owes a reply and is silent for 5 s is dropped. Its commands had timed out by then anyway.

## Attack

Under failovers, delayed handshakes and racing quits, all 120 writers recovered, and nothing was lost or applied twice. `WAIT` and idle connections were not disturbed.
