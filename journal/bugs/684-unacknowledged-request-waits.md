# B684: `abreast backup` waited a quarter of an hour if its connection was lost before the request was acknowledged

Found by B625's case, which failed once under load.

## How it showed

The case drops packets from the node's answer on. In 1 of 120 requests the answer came so soon that it carried the request's acknowledgement, as `ss` showed.

## Cause

Linux sends no keepalive probe while data is unacknowledged. It retransmits for about 15 minutes instead.

## Fix

`backup`, `verify` and `trust` set `TCP_USER_TIMEOUT` to the same 30 s. An import does not, since it would then drop a node that has merely stopped reading.

## Test

`archive_waits_on_dead_connection.py request`, which loses the request itself. It failed on the build before.

## Cost

None.
