# B138: a node that had only just met its first primary did not announce the successor

Found by a tester, when `there_is_a_master_throughout_a_failover` in `contract/sentinel.rs` failed in two runs of 26.

## How it showed

The test waited in vain for `+switch-master`. The node had known the first primary for 23 ms before it was killed.

## Cause

A node looks at its status every 50 ms, and announced a change only from a primary that a look had seen working.

## Fix

Until then it goes by the first leader that it has named. The list of failovers in the status was tried first, but is filled in too late.

## Test

That test, unchanged. With looks slowed to 250 ms by hand, it failed four times in six without the fix, and none in 18 with it.

## Cost

A node that starts during an election announces its result too.

## Attack

In twelve rounds a backup was restarted, and in eight of them the primary was killed within 30 ms of that backup's first naming a master.
Each of the 36 subscribers got exactly the one right `+switch-master`, or none where nothing was killed. Nothing was found.
