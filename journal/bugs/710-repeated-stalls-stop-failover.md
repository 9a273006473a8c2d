# B710: with two members away, there is no failover while all the others keep stalling

Found by a tester of the fix of [B646](646-stale-pair-overrules-lost-disks.md), which caused it.

## How it showed

Of five members, one was down and the primary was killed. The other three stalled together for 1 s after each 1.3 s. Writes were saved after none of 8 stalls, and after all 8 on the build before.
The failover came once the stalls had ended, and nothing was seen to be lost. With 2 s between stalls, or only one node stalling, it came in spite of them.

## Cause

Such a failover waits for 1.5 s after a node's last break (`may_yet_hear_signs`), and each pause of 0.9 s begins that wait again.

## Fix

None was built at first. B646's fix stays, since that bug lost writes.
To count the running time since the first break would bound the wait. But a second long break drops connections again and needs the whole wait, so the rule must tell the two apart, and be proved in the simulator.

## Test

`tests/bugs/failover/repeated_stalls_stop_failover.py`, which fails on `9608effa`.

## Under the fault model

It is mended. The wait of 1.5 s guarded a guess, and [the fault model](../decisions/fault-model.md) makes none. A pause of under 5 s no longer puts a node out of touch, so the survivors elect at once. The script is unchanged.
