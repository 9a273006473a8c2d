# B624: harmless damage in a copy made `check-backup` skip the log

Found by a tester of the operator's tools. 0.3.0 has it too.

## How it showed

With a bad sector in dead data and another in the log, it said that the archive could be restored, and listed no flush. The restore failed.

## Cause

The blemish ended the check.

## Fix

It is reported last, and only if nothing worse was found.

## Test

`blemish_hides_log.py`, which its finder saw fail.

## Cost

None.
