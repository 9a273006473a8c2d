# B120: `trust` cleared a node that had been condemned

Found by a tester of the operator's tools.

## How it showed

One node was condemned for a wrong value, the operator had a second, sound one rebuilt, and the primary died during both copies. `trust` of the second cleared the first too, which was elected and served its wrong value.

## Cause

`trust` took every node with the same health as the named one to be on its side, unless their digests were known to differ. Condemning a store erases its digests, so two condemned stores never did.

## Fix

A condemned store is cleared only if it is the one that is named. The others are rebuilt from it.

`status` also advised `trust` for a node that was only being rebuilt, which would have condemned all the others. It now says to wait in that case.

## Test

`tests/bugs/digests/trust_clears_condemned_node.py`, which fails without the fix.

## Cost

To undo a mistaken `trust` now copies every store but the named one.

## Attack

A tester ran `trust` in 63 random scenes on four nodes, with wrong copies, restarts, pauses and switchovers. In 60 no wrong value was served after it. In three the harness's `verify` had not run, so nothing was known to differ.
