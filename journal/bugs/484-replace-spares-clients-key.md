# B484: `--follow --replace` leaves out writes to a client's new key

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client set a key during a follow. The source's transaction set it and another. Only the other was written. The command was named, with exit code 1. It came with the fix of B447: 0.3.0 wrote both.

## Cause

The cluster's check knows nothing of `--replace`, and fails one command, not its block.

## Fix

**It is open.** No fix was built. `IMPORT RENEW` could pass the option on, and the cluster then delete and unlist the key.

## Test

`tests/bugs/migration/replace_spares_clients_key.py`, which the tester saw fail.
