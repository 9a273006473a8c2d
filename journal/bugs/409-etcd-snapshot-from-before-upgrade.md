# B409: restoring a snapshot of etcd from before the upgrade from 0.2 made every node exit

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

etcd was restored from such a snapshot while a primary served. All three nodes exited within seconds.

## Cause

A restore is told by the stamp in the value, and 0.2 wrote none.

## Fix

A value without a stamp counts as restored if it is older than one that the process or its folder has seen. A node of 0.2 that still runs also drops the stamp, but only from a newer value.

## Test

`a_primary_writes_its_value_over_an_older_one_that_has_no_stamp`. The tester's script needs the program of 0.2, so it is not in the suite.

## Cost

A start reads a value without a stamp twice.
