# B122: a `trust` that failed halfway had a right member rebuilt from the wrong primary

Found by a tester of the operator's tools. The mend of [B22](022-condemned-node-returns.md) caused it.

## How it showed

The primary had a wrong value at rest, one right backup was down, and `verify` had stopped the other. `trust` of that one failed, since the primary crashed before it was told.
The primary came back and led. The absent backup came back, was compared with it, and took a copy of the wrong value.

## Cause

`trust` first puts absentees in doubt, and a node in doubt was compared only with those that serve.

## Fix

It is not condemned while a member that a comparison has stopped has the same digest. Its doubt stays open until `trust` is run again, as the documents say to do.

## Test

`tests/bugs/digests/half_a_trust_spreads_wrong_data.py`, which fails without the fix.

## Cost

None unless two members differ from the primary.

## Attack

Nothing was found by reading, or in [the random scenes of B120](120-trust-clears-condemned-node.md#attack), which have faults during `trust`. The case below was not staged.

## The named member is down too

Then the absentee was still compared with the primary alone. That was mended with [B145](145-trust-clears-node-with-another-fault.md#attack), whose test
`half_a_trust_condemns_no_right_store_while_the_trusted_one_is_down` shows it. Nothing remains.
