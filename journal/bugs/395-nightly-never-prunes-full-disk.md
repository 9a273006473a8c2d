# B395: once the archives' disk was full, no night pruned or succeeded

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

With room for 15.5 archives, night 16 failed, and so did every later one.

## Cause

The unit pruned only after a success, and `-mtime +14` kept 15 days.

## Fix

It prunes archives of 14 days or more before the copy too, all but the newest whole one.

## Test

`nightly_never_prunes_full_disk.py`.

## Cost

If every night failed for two weeks, only the newest archive was left. That is [B680](680-nightly-prunes-without-new-archive.md), whose fix prunes early only on a full disk.
