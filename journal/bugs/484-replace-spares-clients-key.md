# B484: `--follow --replace` leaves out writes to a client's new key

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client set a key during a follow. The source's transaction set it and another. Only the other was written. The command was named, with exit code 1. It came with the fix of B447: 0.3.0 wrote both.

## Cause

The cluster's check knows nothing of `--replace`, and fails one command, not its block.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). `IMPORT FOLLOW REPLACE` has the primary delete any key of others that the source names, whenever it was made. Without `--replace` the whole block is refused, so no transaction is torn.

**Cost.** See that decision.

## Test

`tests/bugs/migration/replace_spares_clients_key.py`, which the tester saw fail.
It fails on the build before the fix.
