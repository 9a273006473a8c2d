# B258: a batch behind a long hole is not joined if both of its headers are damaged

The author of [the log's checks](../decisions/log-checks.md) suspected it. The manual says that such copies are joined, since no byte is wrong in both.

## How it shows

One log has 59 blocks of garbage, and then a batch with one wrong bit in its header. The other has one wrong bit elsewhere in that header. The batch is not rebuilt, so the log ends there. No wrong bytes are served.

## Cause

In a hole each batch may begin in two places, and only twelve guesses are kept. The right place was then found by the header's check, which was computed from a sound header. There was none.

## Fix

If the join fails and no header is sound, two stored hashes of each copy are searched for in the others: the body's checksum in the header, and the header's check in the trailer.
Damage to the first leaves the second, and damage to the length, which says where the second is, leaves the first. A match only proposes a place, and the join is checked as any other.

If both hashes are struck as well, the batch is still missed. That is left to B131.

## Test

`a_batch_is_joined_behind_a_long_hole_though_no_header_of_it_is_sound` in `crates/log/tests/log/remains.rs`.
