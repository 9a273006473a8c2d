# B96: ioredis 5 ended for good with the settings that we advised

Found by a tester of the clients.

## How it showed

After the primary was killed, every command of ioredis 5.8.2 failed with "Connection is closed." until the application restarted: in four runs of four, at the second kill.

## Cause

docs/use/clients.md advised `failoverDetector` for any version, and the tests ran it only with version 6. In version 5 a `+switch-master` that comes while the client is asking for the master cancels its reconnection.
Version 6.2 mends that. Our nodes make it likely, since they hold that question through the election.

## Fix

The fault is the library's, and the advice was ours. For version 5 it is now `socketTimeout`, which also gets away from a frozen primary.

To publish later was thought through and dropped. Each node publishes in its own time, and one message starts the reconnection that the next would cancel.

## Test

`tests/bugs/clients/ioredis_failover.py ends`, which fails with `earlier`; and `ioredis_5_follows_with_the_documented_settings`, with a frozen primary too.

## Cost

Version 5 leaves a frozen primary after 3 s, and not as soon as there is another.
