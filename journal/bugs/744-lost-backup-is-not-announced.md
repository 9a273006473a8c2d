# B744: Sentinel publishes nothing when a backup goes or returns

Found by a trial of outside clients.

## How it showed

Lettuce asks for the list of replicas again only after an event. With one backup frozen, all of its reads timed out, though another was well. It never learned that an old primary had come back as a backup.

## Cause

The watcher published only when the primary changed.

## Fix

It remembers what it has said of each backup, and publishes the difference: `+slave`, `+sdown` and `-sdown`. A failover starts from nothing, which gives the `+slave` for each backup that it had before.
A node that knows of no primary publishes nothing, since it may be the one that is cut off.

## Test

`sentinel::backups_that_go_and_return_are_announced`, in the contract tests.

## Cost

Clients can no longer publish on `+sdown` or `-sdown`.
