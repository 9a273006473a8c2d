# B340: after a roll-back, the old program refused a followed archive

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

The follower and its node were upgraded, and the node was rolled back. The old program then refused the whole folder.

## Cause

A node labelled its log with its build's newest level. Its own config would not do, since the log can bring a new format before the config does.

## Fix

A primary's config is as new as that of any node that has logged a record, and its reports give that version and its committed position. So a node whose config is as new knows a level for the log up to there.
During an upgrade it waits for such a report, and labels the piece with its config's level. If none comes in 1 s, it gives no records, and says that it is stale.

## Rejected

Logging a record when the level is raised. A node that has trimmed it would need the level in its checkpoints too, and each is a new format.

## Test

`rollback_cannot_read_followed_archive.py`, with the stand-in for the next release.

## Cost

During an unfinished upgrade, a backup answers a follower up to one heartbeat later. An old follower is refused only once the upgrade is finished.
