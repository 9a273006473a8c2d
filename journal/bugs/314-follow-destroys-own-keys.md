# B314: followed commands destroy the cluster's own keys and libraries

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

Without `--replace`, the source's `DEL`, `SET`, `LPOP` and `FUNCTION FLUSH` changed what the cluster had before the import. The exit code was 0.

## Cause

Only the snapshot was checked for clashes, and only flushes and swaps of databases were guarded.

## Fix

The first run saves the names of the cluster's keys, and every run stops before a command that names one, also as the target of `MOVE` or `COPY … DB`. With `--replace` it deletes the key first, so the source's value replaces it and is not merged with it.
The import also notes which libraries it has loaded. `FUNCTION FLUSH` and `RESTORE` become deletions and loads of just those. A change to another library is named and left out.

**Cost.** A scan of the cluster's keys, their names stored until the next import of that source or `FLUSHALL`, and a hash of each in the importer's memory. See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/follow_destroys_own_keys.py`
- `resume::following_goes_on_beside_clients_that_write_their_own_keys_and_spares_those`
- `resume::a_key_that_has_been_replaced_is_a_part_of_the_copy`
- `commands::the_source_changes_its_own_libraries_and_not_the_clusters`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
