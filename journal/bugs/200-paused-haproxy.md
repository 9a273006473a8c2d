# B200: after a pause of HAProxy, its write port read from a backup

Found by a tester of the clients.

## How it showed

HAProxy stood still for 2 s, across a switchover. Readers of the write port then missed acknowledged writes in 61 to 467 reads, every time.

## Cause

[B166](166-haproxy-start-reads-from-backups.md)'s rule sent clients to the last node that passed a check, however long ago. The old primary turns them away only for 1.5 s, and HAProxy needs two more checks to drop it.

## Fix

`deploy/haproxy.cfg` goes only by a check that began in the last 1.2 s. It counts from the beginning, since an answer can wait out the pause too.

## Test

`tests/bugs/clients/paused_haproxy_reads_from_old_primary.py`, which fails with the earlier file.

## Cost

A client that connects while no check is that recent waits for 1 s, and is closed if there is still none.

## Attack

The fix was incomplete. A pause can fall between HAProxy's choice of a server and its call to it. With eight clients that connected all the time, about one pause in seven still gave stale reads.
The file now asks again once the server is connected. The tester found that to hold through 70 pauses, and 8 faults with `check-ssl`. `tests/bugs/clients/haproxy_paused_while_connecting.py` fails without it, in most runs.

Not tried: a pause that HAProxy's time of day misses, which by reading defeats both rules.
