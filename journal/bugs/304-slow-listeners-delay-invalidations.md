# B304: slow `BCAST` listeners delay everyone's invalidations without bound

Found by a tester of stock clients, in the review of 0.3.0.

## How it shows

Twenty listeners on a backup read at two thirds of the rate of writes. Another client's cache then gave old values for 10 s, when the scene ended, while its node showed new ones.

## Cause

One thread read the log for all tracking clients, and waited for room in the mailboxes. Each listener had its own copy of each push, so 32 MiB held under a second for each, and none looked slow. The lag piled up in the log, where nothing measured it.

## Fix

`BCAST` has its own feed, and the listeners of a prefix share a push. A feed that is 1 s behind invalidates everything and skips ahead. If it was waiting for room, the slowest listeners are disconnected, by the rule for subscribers. [One decision](../decisions/invalidations-in-time.md) has the design.

## Test

`bcast_listeners_delay_all_invalidations.py`: 0.0 s, against 10.0 s on 0.3.0. A unit test in `crates/server/src/key_changes/feed.rs` checks the measure of lag.

## Cost

Listeners that their node cannot serve at the rate of writes lose their caches about once a second.
