# B503: an accepted loss waits unseen for a second node

Found by a tester of the operator's tools, by reading.

## How it showed

`accept-loss --yes` on the only running node failed with "may or may not take effect: see the status". `status` said nothing of it, yet the loss would be forced whenever a second node started.

## Cause

The acceptance outlasts its command on purpose, and had no line in the status.

## Fix

`status` on that node says that a loss has been accepted, and that a restart withdraws it. So does the runbook.

## Test

`tests/bugs/operations/pending_loss_is_not_shown.py`, which fails on the build before the fix.

## On the way

A time limit was rejected: the runbook has the operator start a second node afterwards, which can take any time. No more is ever given up than the operator was shown.

## Cost

None.
