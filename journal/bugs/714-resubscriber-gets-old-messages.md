# B714: a slow subscriber that joins a channel again gets old messages, and then a gap

## How it showed

With no fault, a subscriber of two channels that was a few MB behind left one and joined it again. After the confirmation it got messages from before, then none of the next ones, and then the rest.

## Cause

A message was wanted if its channel's name was subscribed to as it left the mailbox. Those that had been queued for the old subscription passed again once the name was back.

## Fix

A subscription notes how many pushes its mailbox had been given when it began, and wants only later ones. That costs nothing for each message.
To purge the mailbox at each `UNSUBSCRIBE` was rejected: a pipeline of those would scan a long queue again and again.

## Test

`a_slow_subscriber_that_joins_again_gets_nothing_of_its_old_subscription`, in the contract's tests. Its first form passed on the bug: `UNSUBSCRIBE` waits for the messages from before it, so only those that are queued during that wait were left over.
