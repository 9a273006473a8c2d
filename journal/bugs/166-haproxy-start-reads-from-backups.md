# B166: HAProxy's write port read from backups whenever HAProxy started

Found by a tester of the clients.

## How it showed

With no fault at all, each of ten reloads of HAProxy 2.6 gave readers of the write port 8 to 64 stale reads, and writers `READONLY`.

## Cause

HAProxy takes every server to be up until its first check, and spreads those checks over half a second. The backups had never passed `/primary`, so [B128](128-balancer-reads-from-old-primary.md)'s rule did not turn its clients away.

## Fix

In `deploy/haproxy.cfg` no server of the write port has a weight. A check that passes notes its server's name, and clients go only to that one, while it is up.
Refusing clients while more than one server is up was tried first. That leaves a hole when there is no primary, and `init-state down` needs HAProxy 3.1.

The file's checks also failed on nodes with TLS. It now has a line for that, to be turned on.

## Test

`tests/bugs/clients/haproxy_start_reads_from_backups.py`, plain and `leaderless`, with HAProxy itself. Both fail with the earlier file.

## Cost

A client that connects before the primary's first check waits for up to 1 s.

## Attack

It held, in a tester's 76,000 reads through 127 switchovers, kills and freezes. The line with `check-ssl` must stay off with `--tls=peers`, which the file and docs/operations.md now say.
