# B708: a flushed key changed a restored cluster's digest at its old deadline

Found by a tester of the fix of [B697](697-renewed-key-changes-restored-digest.md). It is a gap in that fix, and in that of [B560](560-digest-changes-after-restore.md).

## How it showed

A key with a deadline was flushed, and the archive restored to just after that. At the key's deadline `verify` began to print another digest than the restore had. No client had written, and no data was wrong.

## Cause

Flushed keys stay stored until a sweep, with their entries in the expiry index. One that fell due counted as an expired key, which lets the sweep write.

## Fix

Only a key that is in some database counts.

## Test

`tests/bugs/archives/flushed_key_changes_restored_digest.py`, which fails on the build before.

## Cost

B697's cost now applies to such keys too: they are read again and again until the first write or expiry.
