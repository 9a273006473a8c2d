# B719: on a full disk the nightly job could delete the last good archive

Found by a review of promise Q116.

## How it showed

Three archives had expired, the newest was damaged, and the data had outgrown their disk. The job deleted the two good ones, and then failed to make another.

## Cause

To make room, it spared the newest folder that had a manifest, and never read it.

## Fix

The job is now the script `deploy/nightly-backup`, with one rule: it deletes an archive only after it has checked another, which it spares. That is the new one or, with no room, the newest that passes `check-backup`. If none passes, it deletes nothing.
An archive that is being made or deleted has a name that ends in `.unfinished`, and the next run removes it. So a killed run leaves nothing that passes for whole, and its half copy does not take up room for two weeks.
No room, and a night with no archive, are logged as errors. After it has made room, it tries the same node again.

Never to delete before there is a new archive was rejected. A full disk would then stop all backups until somebody came ([B395](395-nightly-never-prunes-full-disk.md)). So Q116 now states this exception, which the manual already had.

## Test

`tests/bugs/archives/nightly_deletes_last_good_archive.py`.
