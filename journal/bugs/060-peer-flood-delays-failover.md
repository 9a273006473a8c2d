# B60: a flood on the peer port delays a failover

Found by the review of a240445.

## How it showed

With members 30 ms apart and 3,000 silent calls a second, a failover took from 3 to over 20 s (`tests/bugs/failover/peer_flood_blocks_failover.py`).

## Cause

A member's call counted as a stranger's until its handshake ended, and the oldest of 32 strangers made room for each new one. The limit was low because each call had a thread and six file descriptors from the start.

## Fix

The handshake runs in [B59](059-strangers-exhaust-memory.md)'s lobby, with one descriptor and no thread, also while the node opens its data. A member's first bytes hold the cluster's id and the hash secret's
fingerprint, which no stranger is told, so its call is among the last to make room and has turns of its own. With TLS a hash of the two is in the ClientHello, so that
it is seen before a signature is paid for. The port's backlog is as long as the other ports', since a call that finds it full is repeated only after a second.

## Test

That script, and `strangers_on_every_port.py tls`, in which the primary dies during a flood of good ClientHellos. With 37dc8b3 there was no primary after 5 s; now there is one after 0.6 s.

## Cost

One or two more threads. The messages between peers are the same. Whoever overhears a member's call can pass as likely to be one, and so compete with members for the lobby, but no more.

## Attack

A tester found nothing. With 400 idle callers on each port and more arriving, a backup and a primary each stopped within 0.3 s of `SIGTERM`, and served again within a second, with and without TLS.
