# B740: a report that was held up on its way vouches across a rollback

It was new with [the five rules](../decisions/fault-model.md), and never released. [B735](735-late-answer-keeps-touch.md) left it as a lead, and a story confirmed it.

## How it showed

The primary and a node outside the sync set were cut off from the others and from etcd. That node's messages took 4 s. The others went on; then one's disk and etcd were put back, in an outage of 5.5 s. The old primary fed the restarted node, and served without the later writes.

## Cause

A node says that it is in touch until 5 s after it last heard etcd, and its report counted for 5 s more. So the two spans together bridged a rollback of up to 10 s.

## Fix

A peer's touch, or its operator's word, counts only if the listener has had no break of its own since the report was made. One of the two would then have noticed the outage.

| option | cost |
| --- | --- |
| the listener bridges the report's age (chosen) | A node that has been without etcd for 5 s waits one more round trip. Until etcd is back it takes no peer's word, but it could raise no epoch either. |
| say in each report when its touch ends | A change of the messages between nodes. Not built. |
| halve both spans | Touch would no longer outlast an election in etcd. |

The other two tests of a rollback rest on no peer's touch, so a report's own 5 s are all that they allow.
A candidate counts only reports of its new epoch, and no story of one was made. It passes through the same test.

## Test

The story that `BelieveLateReport` breaks, in `sim/tests/sim/restores.rs`.
