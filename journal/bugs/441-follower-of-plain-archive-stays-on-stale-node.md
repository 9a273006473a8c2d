# B441: a follower that continued a plain archive from a stale node never asked the others

Found by the tester of the fixes for disks and archives. The fix of B337 caused it, and no release has it.

## How it showed

It printed `Waiting for the cluster` for as long as the node that it was given stayed stale, though the cluster served.

## Cause

A piece that may not begin the archive's log was dropped whole, with the members' addresses.

## Fix

The addresses are kept.

## Test

`follower_of_plain_archive_stays_on_stale_node.py`.

## Cost

None.
