# B70: a write on a primary with no backups was never answered

Found by the review of a240445.

## How it showed

`tests/bugs/failover/cut_off_primary_never_answers.py`: no answer in 45 s to a write that was logged as the only backup died.

## Cause

A held reply waited for its commit or for the end of the service, and a primary that is cut off has neither.

## Fix

If nothing has committed for 5 s and the lease is lost, or for 30 s whatever the lease, the held replies become `-UNCERTAIN` and the connection closes
without running more. Nothing is rolled back. The relay wakes waiting connections for each second of standstill, so a write sets no timer.

## Test

`a_write_that_is_logged_as_the_last_backup_goes_is_uncertain` in `crates/abreast/tests/contract/answers.rs`. It fails without the fix.

## Cost

A write that would have been confirmed after a longer outage is now uncertain. The words after `-UNCERTAIN` have changed. One more reading of the clock for each wait; not measured.

## Attack

The limit of 30 s was staged by hanging the disk of the backup, of the primary and of both. Each time the write, `POSITION` and `WAIT` were `-UNCERTAIN` after 31 s, a read of the write got `-TRYAGAIN`, and the connection closed.
`tests/bugs/failover/write_held_by_hung_disk.py` now tests it, and fails on a240445.
