# B408: `recover` took the members of the history that was being given up

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

After a rollback, the operator kept the history of the nodes that `status` named, by the runbook. Two members of that history were turned away, and its newest 100 writes were lost.

## Cause

`recover` took the members of the copy with the highest edition, and that was the abandoned one. Editions of two histories cannot be compared.

## Fix

If the given folder contradicts a value whose edition is no lower, its own copy gives the members and the basis. So newer copies of that history still amend it. Epochs, versions and the floor pass both, as before, so the operator must still accept the loss of the other history.

## Rejected

The union of both lists. The basis would stay the abandoned one, so a member that only a newer copy of the chosen history lists would still be turned away.

## Test

`chosen_history_loses_its_members.py`.

## Cost

None.
