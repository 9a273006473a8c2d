# B145: `trust` of a stopped node cleared one that had been stopped for another fault

Found by an attack on the mend of [B133](133-trust-of-doubted-node.md).

## How it showed

The primary and one backup each had another wrong value at rest. `verify` stopped that backup, and the one right node too. After 64 more slices of the scrub, which is about an hour, the operator trusted the right node.
The wrong backup was cleared with it, was elected, and served its wrong value. A `trust` straight after the `verify` rebuilt it.

## Cause

`trust` guessed at sides: nodes of the same health were on one, unless their last digests differed. B120 and B133 each took one case out of that guess.

## Fix

`trust` clears no stopped store but the one that it names. Another suspect one that is not known to differ is put in doubt, like a member that is down. It then has its whole state compared, and goes on or is rebuilt.

Digests that agree are not enough to clear it. Those of changes agree whatever the stores hold, a slice says nothing of the other slices, and the last `verify` may be from before both faults.

## Test

`tests/bugs/digests/trust_clears_node_with_another_fault.py`, and `trust_of_a_stopped_node_clears_no_other_without_comparing_it` in the cluster's `scrub` tests. Both fail without the fix.

## Cost

If several right nodes were stopped, only the named one serves at once. The others serve no reads until every node has read all its data once more.

## Attack

The first version widened what remained of B122. If `trust` failed before it told the wrong primary, and the named node then went down, the right nodes were compared with that primary alone, and rebuilt from it.
Now a node in doubt is not condemned while a member that may be the named one gives no digest: one that is down or stopped, and not in doubt. So a wrong node may stay stopped for longer.
`half_a_trust_condemns_no_right_store_while_the_trusted_one_is_down` fails without that.

A second tester ran `trust` among restarts, pauses and switchovers: 97 rounds with one fault, and 13 with two different ones. Every cluster recovered, but for two rounds in which `verify` had not run, as below.
`rebuild` of the primary still guessed at sides: [B152](152-rebuild-of-primary-trusts-first-backup.md).

## What remains

Nodes that serve are left to serve if the named one does too, unless their digests are known to differ. `trust` does not look for a fault that nothing has found yet, so run `verify` first, as the documents say.
