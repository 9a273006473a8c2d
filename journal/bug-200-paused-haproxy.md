# B200: after a pause of HAProxy, its write port read from a backup

Found by a tester of the clients.

## How it showed

HAProxy stood still for 2 s, across a switchover. Readers of the write port then missed acknowledged writes in 61 to 467 reads, every time.

## Cause

[B166](bug-166-haproxy-start-reads-from-backups.md)'s rule sent clients to the last node that passed a check, however long ago. The old primary turns them away only for 1.5 s, and HAProxy needs two more checks to drop it.

## Fix

`deploy/haproxy.cfg` goes only by a check that began in the last 1.2 s. It counts from the beginning, since an answer can wait out the pause too.

## Test

`tests/bugs/paused_haproxy_reads_from_old_primary.py`, which fails with the earlier file.

## Cost

A client that connects while no check is that recent waits for 1 s, and is closed if there is still none.
