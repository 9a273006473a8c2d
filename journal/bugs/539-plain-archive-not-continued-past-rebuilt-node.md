# B539: a plain archive is not continued if the named node has been rebuilt

Found by a tester of archives and storage.

## How it showed

`backup --follow` failed at once with "its log has been trimmed", though both other nodes had all the log.

## Cause

A plain archive names no members, and the follower dropped the addresses that came with a refusal.

## Fix

It learns them from any answer of its own cluster.

## Test

`tests/bugs/archives/plain_archive_not_continued_past_rebuilt_node.py`. Its finder saw it fail on the build before the fix.

## Cost

None.
