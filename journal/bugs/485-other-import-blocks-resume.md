# B485: an unrelated import with `--replace` keeps a follower from going on

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

One server was followed while another was imported into database 5 with `--replace`. The follower was killed, and its next run was refused. 0.3.0 goes on.

## Cause

`IMPORT CLAIM … REPLACE` starts a new watch and clears the whole list, whatever databases it uses. By the code, a running follower also forgets the keys and flushes that were listed.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). A claim changes no other import's. A key that `--replace` takes from another import is listed as that one's loss.

**Cost.** See that decision.

## Test

`tests/bugs/migration/other_import_blocks_resume.py`, which the tester saw fail.
It fails on the build before the fix.
