# B25: `SUBSCRIBE` delivered old messages

Found by the review of a240445.

## How it showed

A client that subscribed on a pooled connection was told of earlier failovers, and so took a backup for the primary
(`tests/bugs/clients/subscriber_gets_old_failover.py`).

## Cause

A connection's queue of announcements began when it was opened. And if that queue had overflowed, the error disabled the
connection's wait for announcements until something else woke it.

## Fix

Messages are numbered, and each channel or pattern remembers the first number that it is for. That also covers a second
`SUBSCRIBE` while messages are queued. After an overflow the connection goes on with the messages that are kept, which are the newest.

## Test

`a_subscriber_hears_only_what_is_published_later`, in `crates/abreast/tests/contract/sentinel.rs`, which fails without the fix.
`a_receiver_that_has_fallen_behind_still_hears`, in `crates/server/src/commands/pubsub.rs`, tests the new function for the overflow.

## Cost

None to speak of; not measured.

## Attack

Read for a message that is published during `SUBSCRIBE`, a second subscription and an overflow. Nothing was found, and nothing more was staged.
