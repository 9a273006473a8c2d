# B12: `check-backup` passed archives that `restore` refused

Found by the review of a240445.

## How it showed

With a bit flipped in the list of files in `backup.json`, `check-backup` called the archive whole and `restore` refused it (`tests/bugs/data_loss/check_backup_passes_unrestorable.py`).

## Cause

The check opened the folder as a store and never looked at the list, while `restore` copies only what is listed.

## Fix

`Manifest::check`, which both use, requires the list to name exactly the files that the store is made of, once each and with their sizes.

## Test

`a_backup_that_is_damaged_or_unfinished_creates_no_cluster` in `abreast/tests/backup.rs` now also spoils the list in five ways. It failed without the fix.

## Cost

An archive whose list gives a file too small a size could sometimes be restored, and is now refused by both, with the file's name. The list is plain JSON and can be put right. The format is the same.

## Attack

In an independent review, `check-backup` and `restore` agreed on all of 3,000 archives with one flipped bit, 336 of them in `backup.json`.
Five passed both. The three that were looked at changed a name in `confirmed_by`, or the case of a hexadecimal digit. The changed test only gained cases. Nothing was changed.
