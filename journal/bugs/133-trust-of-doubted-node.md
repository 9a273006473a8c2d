# B133: `trust` of a node in doubt cleared a suspect one too

Found by a tester of the operator's tools, as a remainder of [B120](120-trust-clears-condemned-node.md).

## How it showed

One node had been down during a `trust`, and so was in doubt. Later `verify` stopped another for a wrong value, and the primary died. The first came back, and the operator trusted it.
The wrong node was cleared too, was elected, and served its wrong value.

## Cause

Nodes of the same health count as one side unless their digests are known to differ. Both were suspect, one only for its doubt, and they had no digest in common.

## Fix

A node that is in doubt vouches for no other.

## Test

`tests/bugs/digests/trust_of_doubted_node_clears_wrong_one.py`, which fails without the fix.

## Cost

A suspect node that happens to be right is then rebuilt as well.

## Attack

Two nodes that were suspect for different faults, neither in doubt, still counted as one side. That is [B145](145-trust-clears-node-with-another-fault.md), whose fix ends the guess.
