# B448: a cut-over exits with 0 though the source built on a key that a client had changed

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client's `GETEX` deleted an expired key, and the source's renewal found nothing. The same went for `DEL`, and `FLUSHDB` went unnoticed too, as on 0.3.0.

## Cause

A run that was under way never read the list of clients' keys.

## Fix

A followed command that names a key which a client changed is applied, and named. A flush or swap is recorded, during a load too, and is named if the copy uses that database.
Naming every changed key was rejected. A write that the source never builds on is as if it had come after the cut-over, and the promise check `import_loses_its_source` makes one.
A client's `FUNCTION FLUSH`, and anything after the list has been given up, are still not named.

**Cost.** A lookup for each followed key, once others have written. Not measured.

## Test

`tests/bugs/migration/cut_over_ignores_clients_writes.py`, which the tester saw fail.
