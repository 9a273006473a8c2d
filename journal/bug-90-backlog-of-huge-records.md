# B90: a backlog of huge records outgrows a small node's memory

Open.

## How it showed

A backup of 128 MiB that caught up on ten records of 60 MB peaked at 464 to 488 MiB, where its bound is 341 (`tests/bugs/backlog_of_huge_records_outgrows_memory.py`).
A start on a log of the earlier build that ends in members of 30 MB does the same ([B54](bug-54-huge-sorted-members.md)).

## Cause

Replay stalls only once four checkpoints are due, however large they are, and each of these records is a checkpoint. The excess is a few records, so it matters only on a node whose `--memory` is not much more.

## Fix

None yet. Stalling as soon as one checkpoint is due and 48 MiB are unsaved took the script's peak to 281 to 297 MiB, and that of the old log to between 320 and 403.
It was not kept. Such a rule also stops a primary's writes after each huge record, and a small backup's replay at each checkpoint of a large primary, while that checkpoint is paced as if nobody waited.
It would have to apply to replay alone, scale with `--memory`, make the checkpoint urgent, and still let a wipe through ([B44](bug-44-checkpoint-outgrows-disk.md)).

## Test

The script, which is expected to fail.

## Cost

None.
