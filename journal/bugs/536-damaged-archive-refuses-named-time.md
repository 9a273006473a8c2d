# B536: a damaged archive refuses the time that it names as restorable

Found by a tester of archives and storage.

## How it showed

`check-backup` named a position and a time before the damage, and `restore --until` refused that time. It also listed none of the flushes before the damage.

## Cause

The search for a time passed over an error only after it had seen a later batch. The list of flushes was dropped with any error.

## Fix

The reader keeps the time up to which it has every acknowledged write. The message names that, and the search accepts it. Flushes are printed before the error.

## Test

`tests/bugs/archives/damaged_archive_refuses_named_time.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.

## Cost

None.
