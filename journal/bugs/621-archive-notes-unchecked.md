# B621: `check-backup` missed damage in `backup.json`, and named no position if `state.json` was damaged

A lead of a tester of archives, by reading.

## How it showed

With one digit of the cluster's id changed, the archive passed for whole. With `state.json` damaged, a restore needs `--until`, and nothing said which position there was.

## Cause

The cluster's id, the true time and the confirming members are borne out by no file, and had no checksum. And the check ended at the damaged state.

## Fix

`backup.json` has a checksum of those fields. A mismatch is a blemish: the check fails, a restore works, and the id and the time are ignored, as in an archive of 0.3. Without a state, the check reads the log as far as it goes.

## Test

`damaged_notes_of_archive.py`, which fails on the build before.

## Cost

One more field, which 0.3 passes over.
