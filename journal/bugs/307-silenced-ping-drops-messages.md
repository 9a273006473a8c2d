# B307: with `CLIENT REPLY OFF`, a subscriber's `PING` drops messages

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it shows

A subscriber with replies off sent `PING`s, and missed 12 to 35 of 20,000 messages on an open connection.

## Cause

`PING` copied the mailbox to the output while it ran. Dropping its reply cut the output back to where the request had begun.

## Fix

No request copies pushes. One that must follow earlier messages pauses, and they are copied between requests, like all others.

## Test

`silenced_ping_drops_messages.py`, and `a_ping_whose_reply_is_dropped_takes_no_message_with_it` in `crates/abreast/tests/contract/pubsub.rs`. Both fail on 0.3.0.

## Cost

None known.
