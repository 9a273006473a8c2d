# B341: the old program refused an archive that was made while etcd was down

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

All nodes ran the new release, the upgrade was not finished, and etcd was down. The old program could neither make an archive nor read the new one's. Two commands at once could fail in the same way.

## Cause

The node confirmed its level by a trial swap, and took its build's newest if that failed or was busy.

## Fix

It goes by the primary's reports, as in [B340](340-rollback-cannot-read-followed-archive.md), and never guesses.

## Test

`archive_without_etcd_needs_new_release.py`.

## Cost

None. An archive needs no swap.
