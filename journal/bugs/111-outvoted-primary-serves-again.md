# B111: an outvoted primary served its wrong value again

Found by a review of the fix for [B89](089-primary-serves-during-audit.md).

## How it showed

`tests/bugs/digests/wrong_primary_serves_during_audit.py emptied`: two backups outvote the primary, which stops serving. One of them then starts with an empty folder. The primary served the wrong value until the audit ended.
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

## Attack

A tester emptied, rebuilt and restarted nodes during the audit, and ran `trust`. No wrong value was served unless it was trusted.

But `rebuild` copied the outvoted primary's store. With three nodes, no node then served until the audit had ended, and the copy stayed out for good, while `status` said to wait.
An outvoted node now sends no copy (`transfer/send.rs`), and the script's mode `rebuilt` fails without that. So a rebuild waits for the audit, or for `trust`.

Copies that began before a trusted primary was told used to be stopped by their own audits, in one run of five. They now begin afterwards, and none was in six runs.

A second tester rebuilt or emptied every backup during the audit, with two nodes and with three. No copy was sent while the primary was outvoted.
But the end of its own audit brought the wrong value back ([B151](151-own-audit-ends-the-dispute.md)), and the emptied backups never caught up ([B153](153-damaged-batch-is-resent.md)). Both are mended.

## What remains

By reading: a copy that is already on its way when the primary is outvoted still arrives, serves nothing, and needs another `rebuild`.
