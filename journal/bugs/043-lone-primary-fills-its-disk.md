# B43: a primary with no backup filled its own disk

Found by the review of a240445.

## How it showed

`tests/bugs/disk_space/lone_primary_fills_its_disk.py`: with no client, no backup and one key past its deadline, the log grew by 400 kB a second.

## Cause

An idle primary logs the time every 10 ms while a deadline has passed, until the key is swept. With nothing committing, the key was never swept and the log
never trimmed. These records pass no check for room. The records that carry a checkpoint or a slice of the scrub were made in the same way, more slowly.

## Fix

The primary makes no record of its own while the last one is uncommitted, or while it has no lease. A point that falls due meanwhile waits for the next record.
Only `abreast verify` and `abreast backup` still log one each, whatever the state.

## Test

`leadership::tests::a_primary_that_commits_nothing_logs_the_time_only_once`, which fails without the fix.

## Cost

On an idle cluster whose commits take over 10 ms, the log's time moves once a commit, and so can be up to two commits old. Not measured.

## Attack

An independent review read what else a primary logs with no client, and reran the script. It found nothing, and staged no other case.
