# B124: a wrong member that was removed before `trust` served its value when it was added again

Found by a tester of the operator's tools, while the mend was under way as a remainder of [B22](022-condemned-node-returns.md).

## How it showed

The wrong primary was stopped and removed, `trust` named a backup, and the old primary was added again with its folder. It served the wrong value at once.

## Cause

A `trust` that found all members up and in agreement told nobody, so there was no ruling for the newcomer to be passed over by.

## Fix

Sound nodes always save the ruling, and keep their digests.

## Test

`tests/bugs/digests/removed_node_escapes_trust.py`, and `a_trust_that_finds_all_members_agreeing_still_passes_over_a_removed_one` in the cluster's tests. Both fail without the fix.

## Cost

One more kind of request between peers: protocol 8.

## Attack

A store that `a240445` had written last still escaped: [B135](135-upgraded-store-escapes-trust.md).

`member remove` was also tried as etcd failed. If that happens while its swap is on the way, the backup no longer counts until etcd answers, and writes stop if the other backup dies meanwhile.
That is as it must be: in one run the swap took effect 15 s later. No write was lost.
