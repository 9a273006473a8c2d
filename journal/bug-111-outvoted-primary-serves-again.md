# B111: an outvoted primary served its wrong value again

Found by a review of the fix for [B89](bug-89-primary-serves-during-audit.md).

## How it showed

`tests/bugs/wrong_primary_serves_during_audit.py emptied`: two backups outvote the primary, which stops serving. One of them then starts with an empty folder. The primary served the wrong value until the audit ended.
With `abreast rebuild` of that backup, it did so while the copy travelled.

And if the operator ran `trust` for the primary during the audit, the backups were rebuilt from it. Then the audit ended, found it wrong, and stopped all three.

## Cause

The votes were counted afresh each time. The emptied node's was gone, and it counted as one that had yet to speak, so the other's was not enough.
`trust` let a sound node keep its digests unless a member was absent, and an outvoted primary is sound.

## Fix

Votes that were once enough stay so for that checkpoint (`cluster/digests/disputes.rs`). The other ways out are the same: an audit, a node that has the same digest, or a log that cannot be audited.
A `trust` that finds any node on the other side has the trusted side forget its digests, as it did when a member was absent.

## Test

`a_primary_stays_outvoted_though_those_that_outvoted_it_lose_their_stores` in `digests/tests.rs`. The script's mode `emptied` fails without the first change, and `trusted` without the second.

## Cost

A right primary whose accusers are all replaced now waits for its audit, or for `trust`.

## What remains

These cost availability, and each takes an operator's command during the audit.

- `rebuild` copies the outvoted primary's store. The copy never serves, but needs another `rebuild` afterwards. With three nodes, the backup that is left is then outvoted too until the audit ends.
- After `trust` of a primary that is in fact wrong, a copy that began before the primary was told can still be stopped by its own audit. Both were, in one run of five.
