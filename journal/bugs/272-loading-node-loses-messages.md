# B272: a node that is loading confirms `SUBSCRIBE`, and delivers nothing until it serves

Found by a reviewer, in the review of 0.3.0.

## How it shows

A backup was restarted with 300,000 writes to catch up on. It confirmed a subscription, and 200 of the 200 messages that were then published never came. The connection stayed open.
The promise checker had shown this before the release. The manual gained a caveat, P150 gained the exception F13, and the check `messages_once` gained an excuse.

## Cause

A subscription is owed the log after the position that was readable when it began. A loading node has no such position, so it took the one at which it first served. A former primary that has yet to follow the new one is in the same state.

## Fix

`SUBSCRIBE` and its kin wait up to 3 s for the node to serve. After that they get `-LOADING`, and the connection is closed, since a library may ignore an error in reply to a subscription. Sentinel's channels are confirmed at once, as before. The caveat, the exception and the excuse are gone.

## What failed or was rejected

Both were compared by argument.

- Confirming at once, and delivering from the end of the node's own log. The subscriber would get every message since the node went down, which it may have had from another node.
- Finding the beginning by the records' times. That would make the promise depend on clocks.

## Test

`loading_node_loses_messages.py`, and `a_node_that_cannot_tell_where_a_subscription_begins_or_ends_closes_the_connection` in `crates/abreast/tests/contract/pubsub.rs`. Both fail on 0.3.0.
An older test there waited for the confirmation before it started the other nodes. It now starts them first.

## Cost

Redis confirms a subscription while it loads. A subscriber of a node that loads for over 3 s has to reconnect until it serves.
