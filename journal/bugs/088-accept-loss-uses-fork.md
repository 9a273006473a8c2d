# B88: `accept-loss` can go on with a fork's data

Found in the work on B7.

## How it showed
The coordinator had forgotten an epoch, a fork's folder of that epoch took a member's place, and the other disk was lost. `status` said that the data could not be checked. `accept-loss` went on with it, and the fork's value was served.

## Cause
Without the epoch's id, that folder is like that of a member that was long away. This is what remains of B7.

## Why it stayed open at first
No rule can choose rightly by itself. Let two histories part, and call one of them the true one. Lose the coordinator's value and every folder but one, of either history, and make the value anew.
What is left is the same, bit for bit, whichever of the two was called true. If the folder is of the true one, it has the last copy of saved writes, and the cluster must go on with it (B7).
So it must also go on when the folder is the fork's.

The window could be narrowed where the true history has run on the new value. Two ways were worked out, and neither was built:
- Refuse a folder that lacks the id of its member's last start. A member's own folder, restored from a snapshot, lacks it too, and may be the last copy.
- Have each folder keep the epochs' ids, for the first leader to put back into the value. That takes a new file and a new rule for calling data foreign, and a mistake in it would set sound data aside on every node after the recipe.

Both put real data at risk, to guard against four mishaps together and an operator who has been told that the data cannot be checked.

## Narrowed
The first leader after a recovery now writes its log's epoch ids back into the value, so the fork's folder is set aside as foreign: [the decision](../decisions/coordinator-recovery.md).
The ids come from the log that won the election, and not from a folder's copy, which avoids the risk named above. The script passes, and failed on `c0f0f06`. Its mode `unused` still shows the bug.

## Weighed again

Refusing a folder that cannot be checked until the operator names it was weighed, and not written.

- Without a surviving copy of the metadata, the argument above holds. The refusal would also meet every sound last copy, so an operator would learn to name it.
- In `unused recover` there is evidence, since `recover` reads a folder of the true history before that is lost. The recovered value could keep that copy's epoch ids, and `accept-loss` could refuse a log that contradicts them.
  But `recover` may be run on any member's folder, and in a cluster with two histories the operator may then rightly choose the other. That needs a new step in the runbook and in the simulator's operator, for which there was no time. It is the fix left to try.

## Fix

What cannot be checked is not used until the operator names it, with `accept-loss --unchecked NAME`. The argument above shows only that the cluster cannot choose. It need not.

The best log is unchecked if it is too old for its epoch's id to be on record. On a value that was made anew, with a member away or short of data, it is also unchecked unless something bears out its last epoch:
the copy that `recover` read, or else another member's log, if that copy has no other id for an epoch of the best log. So the usual case, `recover` on the one folder that is left, needs no name, and an operator does not learn to give one.
Elections, the command, and an acceptance that has waited for a second node all ask one function.

The first form guarded only `accept-loss`, and the script still failed. In `unused` nobody accepts a loss: one lost disk of two is within what an ordinary election tolerates. This entry had that wrong.

Two folders of one clone still bear each other out on a value from the old recipe, and so does a clone's folder that `recover` was run on. Both are the operator's own choice of that history.

## Test

`tests/bugs/data_loss/accept_loss_uses_fork.py unused`, with and without `recover`. Both failed without the fix. They also require that the wrong name is refused, and that the right one works.
Two tests that went on with data too old to be checked now name it, and the simulator's first requires the refusal.

## Cost

An operator must step in after a lost value and a lost disk, if the newest epoch is on one node only and `recover` was run on another. The recovered value has one more optional field.
A node of 0.3.0 drops that field, which can only make a name necessary, and does not apply the rule when it is the candidate.
A value with the field was tried with the real 0.3.0, on three, two and one of three nodes, each time with a lost disk. All served the saved write.
