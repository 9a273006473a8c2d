# B152: `rebuild` of the primary trusted the first stopped backup, even a wrong one

Found by an attack on the mend of [B145](145-trust-clears-node-with-another-fault.md).

## How it showed

The primary and n0 each had another wrong value at rest, and `verify` stopped all three backups. `rebuild` of the primary said "Rebuilding.", and replaced the two right stores as well, with copies of n0.
All four nodes then served n0's wrong value. With n0 right too, all ended right.

## Cause

While every backup is stopped, that command is a `trust` of the backups. It named whichever was listed first, as if they had to be alike.

## Fix

It is refused unless the primary's last `verify` showed every other member to be alike, and unlike the primary, and no digest has parted them since. The refusal points to `verify` and `trust`.

## Test

`a_rebuild_of_the_primary_does_not_choose_among_backups_that_differ` in the cluster's `scrub` tests, which fails without the fix. The scene above was run by hand on real processes, before and after.

## Cost

If only the scrub has found the difference, or a member missed the `verify`, the operator has to name a node.

## Attack

A tester ran the scene on real processes, once in each of three ways. With n0 down during `verify`, the command was refused, both then and once n0 was back. With all nodes restarted after `verify`, it was refused too.
`trust n2` then mended both clusters. With three right backups, and the command sent to a backup, it was accepted. All four nodes served the right value at the end of each run. Nothing was found.
