# B461: beside 0.3.0, a scan of a large database that was ever flushed never ends

Found by a tester of the fixes to `SCAN`.

## How it shows

With 330,000 keys and pages from an old and a new node in turn, 16 pages gave 2.1 million names, of which 264,166 differed.

## Cause

It is what [B424](424-scan-never-ends-in-mixed-cluster.md) left. It was never released.

## Fix

Each node says in its gossip that it marks its cursors. A node judges no mark while any member was last heard not to.
Taking a cursor for 0.3's if a key lies just before it was rejected, since in a large database that often happens by chance.

## Test

A unit test in `scans.rs`. The gossip is covered only by the tester's script, which passes, and is not kept since it needs the released program.

## Cost

One more field of the gossip, which 0.3 ignores. While a member runs 0.3, [B283](283-scan-skips-keys-after-swap.md) remains on every node.
