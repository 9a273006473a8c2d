# B320: after a stop, followed commands run on inputs that have expired

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

`LMOVE`, `SUNIONSTORE` and `ZUNIONSTORE` found nothing where Redis had had a key. Lasting keys were wrong, and the exit code was 0.

## Cause

After keys had been swept, only the commands that extend a deadline were doubted.

## Fix

The list is turned round: every command is doubted, except those that are known to overwrite or delete their keys unread. The cluster checks that a doubted command's keys are there.

**Cost.** A busy source that is resumed after a key has expired in the cluster needs `--flush` to reach exit code 0 if it created keys meanwhile, since those look the same. See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/resumed_follow_reads_expired_key.py`
- `resume::after_a_stop_commands_are_doubted_exactly_if_the_cluster_has_deleted_an_expired_key`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
