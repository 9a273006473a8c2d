# One handover, decided by the state machine

## The problem

There were two systems. `replication` gave way for five faults, and ran an operator's switchover. `cluster` watched for five more, with timers and a backoff of its own, and then issued that command.
The second system was out of the simulator's reach. Successors were ranked in six places, no two alike, and [B244](../bugs) had to mend two of them.

A switchover could also take a healthy cluster down. The *primary* tried the coordinator, stopped writes, and raised the epoch for its successor.
A successor that could not reach the coordinator then held the epoch for 2 s and gave up. One that could not hear a quorum did the same for 0.9 s.

## What was built

| part | before | now |
| --- | --- | --- |
| measuring | mixed with the decisions | `cluster/src/node/sensors.rs` gives `Readings`, and runs a `Probe` when asked |
| deciding | ten triggers in two crates | one list of `Reason`s; each says what the fault is, and who would do better |
| backoff | one counter for two faults, four timers for four others | one table, by reason |
| ranking | six | `ranked`, which elections use too |
| the trial swap, and raising the epoch | the primary; or the successor, after 5 s without the coordinator | the successor |

The code is no shorter, since the nomination is new. The gain is that all ten reasons run in the simulator.

## Options, weighed by reasoning

| option | verdict |
| --- | --- |
| Refuse a successor whose report says that it lacks the coordinator | A node polls once a second, and a request takes a second to fail. So the report is wrong for up to 2 s, and a full etcd never shows in it. |
| Only let the successor raise the epoch | Nothing is lost if it cannot, but writes have stopped for 1.8 s by then. |
| **Have it make a trial swap first, and then raise the epoch** | Chosen. It costs one more round trip, before writes stop. The rule for a primary without the coordinator goes. |
| Nominate all backups at once | Fifteen swaps would compete for one version. They are asked one by one, half a second apart, and the first to be ready is taken. |
| Put "reaches the coordinator" into the one ranking | When etcd comes back, a laggard that notices first would rank first and be elected (B31). So it only orders the nominations. |
| One backoff counter for all reasons | Three handovers for a slow disk would make the node put up with a hanging one for 32 s. So each reason has its own count. |
| The trial and the drain for every reason | A leader with a stuck disk cannot drain, and has no writes to protect. It skips both. |

## A wrong guess

At first the successor withdrew at its first failed request, so that writes resumed sooner. Two old stories then no longer showed their mutations.
It was also wrong for a folder coordinator on a full disk, where it is the first failure that frees room for the second try. Once writes have stopped, the successor now tries three times.

## Tests

`sim/tests/sim/handovers.rs`. With `SkipTrialSwap` or `SkipQuorumCheck`, a switchover to a node that is cut off stops writes or moves the epoch. Without them no gap reaches 250 ms.

## What is left

A successor that dies just after it has raised the epoch costs an ordinary failover. A link that has been cut for under 0.9 s still counts as working.
