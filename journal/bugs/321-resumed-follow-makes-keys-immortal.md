# B321: after a stop, expired counters come back with no deadline

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

100 counters were incremented in Redis and expired. The cluster had swept them, so the followed `INCR`s made them anew, for ever. The exit code was 0.

## Cause

That of [B320](320-resumed-follow-reads-expired-key.md). An importer that was paused for over ten minutes had the same flaw, and noted its doubt only in memory.

## Fix

That of B320. Also, each followed block renews the hold, and is refused if the sweeper has broken it.

**Cost.** See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/resumed_follow_makes_keys_immortal.py`
- `resume::after_a_stop_commands_are_doubted_exactly_if_the_cluster_has_deleted_an_expired_key`
- `resume::no_command_is_applied_once_the_hold_of_a_paused_import_has_been_broken`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
