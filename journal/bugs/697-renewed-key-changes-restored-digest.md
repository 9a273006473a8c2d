# B697: a renewed key changes a restored cluster's digest, though it has not expired

Found by a tester of the operator's tools. It is a gap in the fix of [B560](560-digest-changes-after-restore.md).

## How it showed

A key's time to live had been renewed before the archive was made. Once its first deadline had passed, `verify` printed another digest than the restore had. No client had written, and the key was still there.

## Cause

The expiry index lists such a key at its earlier deadline. The sweep then moves that entry, which is a write that the digest covers.

## Fix

Until its first write, a restored cluster sweeps only once it has seen that some key has really expired.

## On the way

Dropping each sweep that deletes nothing was rejected. A sweep reads only a shard's first 64 entries, so renewed keys could hide an expired one for good.

## Test

`tests/bugs/archives/renewed_key_changes_restored_digest.py`, which fails on the build before the fix.

## Cost

Until that first write or expiry, one thread reads those renewed keys again and again, with pauses of 0.4 s. So the first expired key is deleted later, by that pause and one such reading. With 400,000 renewed keys, a tester saw an idle node use 12% of a core, against 5%, and the first expired key go 0.4 s late.
