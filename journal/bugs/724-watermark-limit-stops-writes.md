# B724: the limit on watermarks would stop writes

## How it showed

Found by arithmetic. With one backup left, a primary writes 500 to 790 watermarks a second, and so reached its limit of a million in 17 to 33 minutes on an etcd that is not compacted.

## Cause

Beyond the limit, all but one watermark a second were refused. Writes used to go on with no witness then, and are now refused without one. `status` advised bringing back a backup or etcd.

## Fix

Watermarks are spaced out, by up to 100 ms, and never refused. `status` says to compact etcd. [The decision](../decisions/etcd-defaults.md) has the options that lost.

## Test

`an_etcd_that_never_compacts_gets_ever_fewer_watermarks_but_always_in_time`. The decision has a run on real nodes.
