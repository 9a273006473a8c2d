# B454: an import cannot be resumed after clients' writes to another database

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

Clients wrote 30,000 keys to database 1 while database 0 was followed. The import was killed, and the next run was refused. 0.3.0 went on.

## Cause

There was one list of clients' writes, and all was unknown once it was full. A client's `MOVE` gave it up too.

## Fix

Each database has its own list, and only those of the copy count. The target of `MOVE` and `COPY` is listed.
Over 1 MiB of names in a database of the copy still refuses. That is kept, since the old behaviour was exit code 0 on a changed copy.

**Cost.** Clients' writes run one at a time for the whole import, and not only until the list is full. Not measured.

## Test

`tests/bugs/migration/cluster_in_use_cannot_resume.py`, which was seen to fail.
