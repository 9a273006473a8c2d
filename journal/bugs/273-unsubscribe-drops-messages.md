# B273: `UNSUBSCRIBE` on a backup drops messages that had been acknowledged

Found by a reviewer, in the review of 0.3.0.

## How it shows

`PUBLISH` was acknowledged, and only then did a backup's subscriber send `UNSUBSCRIBE`. About 70% of 300 such messages never came. The manual had a caveat.

## Cause

Only the primary made `UNSUBSCRIBE` wait for earlier messages. Even there it gave up silently after 1 s, or when the mailboxes were full. `RESET` waited nowhere.

## Fix

On any node, `UNSUBSCRIBE` and `RESET` wait until the node is known to have all that was acknowledged when the request came. A primary knows by its lease, and a backup by the answer to a later heartbeat. They then wait for the feed to pass that position, and for the client to take those messages.
If the node has not got there in 10 s, the connection is closed. A subscriber's `PING` and `QUIT` wait in the same way, for up to 1 s.

## What failed or was rejected

Sending a heartbeat at once for such a request. It would cut the wait to a round trip, but is a change to the replication machine for speed alone, and was not built.

## Test

`unsubscribe_on_backup_drops_message.py`, and `on_a_backup_an_acknowledged_message_comes_before_the_end_of_its_subscription` in `crates/abreast/tests/contract/pubsub.rs`. Both fail on 0.3.0.
`slow_patterns_do_not_hold_up_other_subscriptions` demanded that 1,000 `UNSUBSCRIBE`s overtake an acknowledged message. It now takes the same lock as often, with `SUBSCRIBE` alone.

## Cost

On a backup these requests wait for the next heartbeat, which comes every 50 ms. A subscriber that ends a flood gets the flood's backlog first. On a node without a lease or a primary, ending one subscription costs the connection after 10 s.
