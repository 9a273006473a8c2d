# B535: one bad sector in an overwritten value stops a restore

Found by a tester of archives and storage.

## How it showed

`restore` failed with "a sector cannot be read", though the manual and `check-backup` said that the archive could be restored.

## Cause

Files are copied whole before they are judged, and the copy failed at any error.

## Fix

A bad sector is copied as zeros, by the function that the log already had, and the checksums and the digest decide.

## Test

`tests/bugs/archives/bad_sector_in_dead_data_stops_restore.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.

## Cost

None.
