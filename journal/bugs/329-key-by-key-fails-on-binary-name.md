# B329: one name that is not UTF-8 fails an import from 0.2

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

The import copied 0 of 100 keys, and asked whether the source wanted TLS.

## Cause

`DUMP` was sent for every key. The error for an unknown command quotes the name, and the `redis` crate takes an error that is not UTF-8 for a broken protocol.

## Fix

`DUMP` is tried once, with the empty name, and is left out if the source lacks it.

**Cost.** None is expected. Not measured.

## Test

- `tests/bugs/migration/key_by_key_fails_on_binary_name.py`
- `sources::names_that_are_not_text_are_read_from_a_source_that_lacks_dump`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
