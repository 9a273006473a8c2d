# B325: fields' deadlines are dropped and not named

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

From a Redis 8.8 without `SYNC` and `DUMP`, a field with a deadline was copied to last for ever, with exit code 0.

## Cause

A hash was read with `HSCAN` alone.

## Fix

Unless the source says that it lacks `HPEXPIRETIME`, that is asked for each page's fields. A deadline, or a refusal to tell, names the key.

**Cost.** One more request for each page of a hash from such a source. Not measured.

## Test

- `sources::the_deadline_of_a_field_is_named_when_its_hash_is_read_by_type`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`. The tester's script needs Redis 8.8, which CI lacks. It passes.
