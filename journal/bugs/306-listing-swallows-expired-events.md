# B306: a listing in a writing block deletes expired keys with no event

Found by a tester of commands, in the review of 0.3.0.

## How it shows

1,000 keys expired while a client ran `MULTI`, `INCR`, `KEYS`, `EXEC` ten times a second. A subscriber heard of 251.

## Cause

A command deletes any expired key that it loads, if its view can write. But `expired` was logged afterwards, for the keys that the command names. `KEYS`, `SCAN` and `RANDOMKEY` name none, and the manual excused `SORT`'s `BY` and `GET`.

## Fix

The one function that deletes such a key logs the event, so no command can leave it out. The manual's exception is gone.

## What failed or was rejected

Having listings pass over expired keys. `SORT`, and any later command that finds its keys, would have had to remember to.

## Test

`listing_swallows_expired_events.py`, and `a_key_that_a_command_finds_expired_without_naming_it_has_its_event` in `crates/abreast/tests/contract/notifications.rs`. Both fail on 0.3.0.

## Cost

A command's `expired` events come in the order in which it loads its keys, which for a few commands is not the order in which it names them.
