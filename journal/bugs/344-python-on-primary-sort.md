# B344: an `on_primary` block with `SORT` was served by a former primary

Found by a tester of clients, in the review of 0.3.0.

## How it showed

Within 5 s of a switchover, such a block read "public" after "private" had been acknowledged.

## Cause

A block got no `ROLE` as proof ([B17](017-python-on-primary.md)) if one of its commands was flagged as a write, since a backup refuses those. But backups serve `SORT`, `GEORADIUS` and `GEORADIUSBYMEMBER` if they store nothing.

## Fix

Those three do not count as proof. A block that has written must not be sent again because of its `ROLE` ([B197](197-python-on-primary-writes-twice.md)), which a script could cause as well. So in a block the node answers `ROLE` by the role in which it runs the block.

## Test

`tests/bugs/clients/python_on_primary_sort_reads_a_backup.py`, and `test_no_backup_answers_for_the_primary_because_a_command_could_store` in the package's tests. Both fail on 0.3.0's package.

## On the way

Looking for `STORE` among the arguments would mistake `SORT k BY store` for a write, unless the package had a second copy of the three parsers.

## Cost

One `ROLE` more in such blocks.
