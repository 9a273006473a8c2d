# B39: elections that fail fill etcd

Found by the review of a240445.

## How it showed

`tests/bugs/failover/failed_elections_fill_etcd.py`: a thousand elections a second, until etcd refused the node that would have mended the cluster.

## Cause

An election that failed at once was repeated at once.

## Fix

The least time between elections grows by a quarter with each failure, from about 60 ms to 5 s. It starts afresh when a member starts or a primary takes office.
After five failures `status` says so, and names the node with the best log. `deploy/etcd.env` compacts since B2. The script reached epoch 32 in 70 s.

## Test

`elections_that_cannot_succeed_become_rare_and_status_says_so` in `crates/sim/tests/sim/defects.rs`, which fails under the mutation `ElectWithoutPause`.

## Cost

After a long run of failures whose cause passes without a start, the next election may be 5 s away.

## Attack

On real nodes that could not elect (`tests/bugs/failover/only_copy_cannot_call.py backup`, before [that was mended](032-leader-that-cannot-call.md)), the epoch rose by 20 in 30 s,
and `status` named the right node. Nothing was changed.
