# B330: an export with a stream value of 16,378 bytes crashes Redis 8.8.0

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

The export exited with 0. Redis 8.8.0 aborted when the stream was read, and Valkey 9.1.0 did not start.

## Cause

The releases of [B313](313-listpack-item-misread.md) read only their own short link, and Redis 7.0 only the long one.

## Fix

No file suits both. Such a string has one encoding, and a stream has no form without listpacks. Both kinds of server check the link from its end: one needs the bytes `7f ff` after the string, and with `ff` in second place the other needs `00` in the first.
So the file keeps the form that Redis 7.0 and the mended releases read. The export writes it, names the streams and the releases that must not load it, and exits with 1.
An option for the short form was rejected, since each affected series has a later release that reads ours. `DUMP` and `redis-cli --rdb` have no way to warn, and give Redis 7.0's form.

**Cost.** Such an export exits with 1 even if the file is meant for a release that reads it.

## Test

- `export::a_stream_that_some_releases_misread_is_named_and_the_others_load_the_file`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`. The tester's script needs Redis 8.8.0, which CI lacks. It passes.
