# B456: a file's import that is killed during its check forgets its `--flush`

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

The next run, without `--flush`, kept a rehearsal's key and exited with 0, as on 0.3.0.

## Cause

The note of [B319](319-killed-flush-keeps-rehearsal.md) was kept only for servers, since a file's import is named by its checksum.

## Fix

The note goes by the file's size. It is deleted if the file is damaged.

**Cost.** None is expected. Not measured.

## Test

`tests/bugs/migration/killed_file_import_forgets_flush.py`, which was seen to fail.
