# B180: expired long keys could not be swept on a nearly full disk

A tester suspected it from the code. It was shown by counting, and not on real nodes.

## How it showed
A disk with nothing to spare let in 128 KiB of deletions at a time. A sweep that needed more was refused at every lap, so its shard's expired keys kept their room.

## Cause
A sweep took up to 64 keys whatever their length, and logs each twice. The longest key alone needs a little over 128 KiB.

## Fix
A sweep takes up to 32 KiB of keys, or one key. The least allowance is 136 KiB.

## Test
`a_sweep_logs_no_more_than_the_longest_key_needs` in the store's `tests/expiry.rs`, and `the_longest_key_can_expire_while_small_deletions_go_on` in `room.rs`.

## Cost
Keys of over 500 bytes are swept in more records.

## Attack
A tester found nothing broken by it. But the older build swept such keys too, so the bug is still shown only by counting.
