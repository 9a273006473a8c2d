# B313: the item after a value of 16,378 bytes is misread

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

In a stream from Redis 8.8.0 or Valkey 9.1.0, 300 was imported as 44, with exit code 0. With other neighbours a sound file was called damaged. `RESTORE` has the same reader.

## Cause

A listpack's item ends with its own length. At 16,383 and 2,097,151, most releases use one byte more than they need, and the reader skipped that many unchecked.
By the sources of their tagged releases, Redis 8.8.0 to 8.8.4 and 8.10.0 to 8.10.3, and Valkey 8.0.8 and 9.1.0 to 9.1.2, use the short form. Later releases went back.

## Fix

The reader compares each link with the two forms that its length can have, and takes anything else for damage. Choosing by the file's version was rejected: releases with the same version differ.

**Cost.** A comparison for each packed item.

## Test

`packed::tests::both_forms_of_a_link_are_read_and_a_wrong_one_is_damage` in `crates/rdb`. The tester's script needs Redis 8.8.0, which CI lacks. It fails on 0.3.0, and passes.
