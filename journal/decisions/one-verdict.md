# One snapshot of the store's state, and one verdict

In force. It changed no behaviour.

## The problem

"The store is behind" had eight definitions in four files, over eleven flags that several threads set. Each read the flags for itself, so none could be tested without a store, its threads and a slow disk, and a new policy for checkpoints or the cache would have had to satisfy all eight.

The disk's allowance was one `u64`, in which 0, 1 and the largest value were modes, and 1,024 was compared against by hand. `merges_due` returned three bare numbers.

## What was built

| step | where | gives |
| --- | --- | --- |
| read the flags once | `store/src/gauges.rs` | `Gauges` |
| judge them | `store/src/verdict.rs` | `Verdict`: congestion, backpressure, the room for replay, and how urgent checkpoints are |
| share out the disk, given what the store is doing | `DiskSpace::share_out` and `allowance` | `enum Room`, the reserve's plan, and what checkpoints may write |
| let a write in | `Room::admit` | a refusal, or none |

All but the first are pure, and their tests start no thread.

## Options

| option | verdict |
| --- | --- |
| One function for all of it | Rejected. The store paces its own replay and checkpoints, and runs without a node in restores and benchmarks. `Room` depends on the reserve, on neighbours and on the backups' disks, which only the cluster knows. So the store's verdict is an input to the cluster's. |
| A thread publishes the gauges every millisecond | Rejected for now. Replay looks just after a checkpoint, when the evictor's last report is already stale, and a published copy would be too. That would be a change of behaviour. |
| Every write takes all the gauges | Rejected. They include the clock and the table's size, which all writers change. A write reads four numbers that seldom change, and takes the rest only if one of those is up. A test shows that nothing else congests a store. |
| A variant of `Room` for the trickle | Rejected. Any allowance that has been drawn down to 1 KiB passes a stuck checkpoint's backlog, and not only one that began there. A variant would have changed that. |

## Cost

A batch's replay, and each shard of a checkpoint, now read all the gauges, which is some twenty loads and the clock. That was not measured.
