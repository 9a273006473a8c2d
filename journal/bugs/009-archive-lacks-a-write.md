# B9: an archive lacked a write that was acknowledged before it began

Found by the review of a240445.

## How it showed

`tests/bugs/data_loss/backup_lacks_acknowledged_write.py`: a backup that still followed a deposed primary was asked for an archive. The command exited with 0, and the
archive lacked a write that the new primary had acknowledged.

## Cause

The old primary marked the point and answered at once, though the point never committed. The new primary's first record had the same position and a digest
of everything, and only positions were compared.

## Fix

A point is an epoch and a position. The primary answers only once it has committed the point itself, which shows that no later primary had acknowledged
anything when it was marked. The checkpoint and every member's digest are matched by both numbers. `abreast verify` goes the same way.

Asking for a lease instead would rest on clocks, and would refuse a request that meets a short lapse.

## Test

`strain::a_point_that_does_not_commit_is_neither_verified_nor_backed_up` and `bulletin::tests::another_epochs_record_does_not_stand_in_for_a_point`.
Both fail without the fix.

## Cost

The reply to a request names an epoch, so the peer protocol is version 7. Both commands wait for one more commit, and fail if it takes over 10 s.

## Attack

An independent review read how the point is marked, committed and matched, and reran the script. It found nothing, and staged no other case.
