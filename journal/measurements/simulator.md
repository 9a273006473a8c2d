# What the simulator found

**Problem.** The model in `failover.md` covered rules 1 to 6, and not the code. Leases, freshness, checkpoints, membership and
liveness had no check at all. `crates/sim` runs the shipped state machine under faults drawn from a seed; `docs/design/failover.md` lists them.

**A million seeds** (0 to 999,999, on 2027-01-04) broke no promise, and every cluster became whole again. That took 44 minutes of CPU, or 8 on eight
threads of a busy machine: 5.1 billion events, 97 million writes acknowledged, 414 million reads served, 2.7 million primaries, 964,000 checkpoints
installed, 103,000 tails cut, and 447,000 swaps that landed though their node was told that they had failed.
A switchover has since been made to wait longer for a slow disk, and the first 100,000 passed again. The tests run the first 5,000.

**It found** no lost write, and these. The seeds are those of the code at the time.

| found by | what happened | fix |
| --- | --- | --- |
| seed 27 | A primary woke from a pause, found confirmations from before it was fenced, and acknowledged them after its successor had acknowledged later writes. They were safe, but promise 5 says that it cannot. | It commits only under its lease. |
| seed 468, and again 3314 | A checkpoint went to an earlier process of the same name, and the node that wanted it waited for ever. | The sender reports a checkpoint that was not taken. That was not enough, so the receiver also gives up after 10 s without a piece. |
| the trace of 468 | A primary whose only backup was waiting for a checkpoint went on taking writes that nothing could save. | Such a backup backs no lease. |
| seed 5928 | A late promise showed a longer log, and the candidate waited for it while fetching from another node. | It keeps to the first quorum's best. |
| seed 39464 | Two lagging nodes took turns at 200 elections, each needing a checkpoint from a node whose store was wrong, while two others could have led. | Every fit node gets its turn, and replay ranks first. |
| a story | All disks stalled together, the backups' came back a moment sooner, and the primary gave way. | The backups must be better for a whole second. |

One more failure, seed 8325, was the simulator's own: its operator never condemned a suspect store whose node was down at that moment.

**Each weakening breaks a promise,** and the tests require that very promise, not just a failed assertion. The first seed that does:

| weakening | breaks | seed |
| --- | --- | --- |
| counting a restarted node's promise | Saved | 17 |
| electing the longest log | Saved | 6,858 |
| electing with two missing | Saved | 50 |
| taking the promise from disk | Saved | 3,217 |
| trusting at the committed position | Saved | 468 |
| counting an outsider | Saved | 231 |
| shrinking the sync set early | Saved | 220 |
| counting a leaving backup | Saved | 6,745 |
| leading without the best log | Saved | 9 |
| answering an election under a lease | One writer | 459 |
| vouching without a lease | Fresh | 0 |

So a bug as subtle as these takes some thousands of seeds, and the tests' 5,000 could miss one: run 100,000 after changing a rule. Counting a leaving
backup survived 20,000 seeds, until the simulator learnt to hold up the log just as a swap is sent. For the promise from disk, the node must skip announcing
its start altogether, since otherwise the old primary could only learn of it from the config that deposes it.

The switches are behind a cargo feature. Cargo turns it on for everything in a build of the whole workspace, so being on does nothing: it adds a method that only the simulator calls.

**Not checked.** Accepting a loss, and two disks lost at once, are in two stories but not in the random runs. Batches have one record. Clocks drift by at most 5%.
The driver is the simulator's own, so the real one, and whether real syncs reach the disk, need the tests on real processes.

## A second reader's verdict on the changes to the simulator

The simulator was changed after failures, so somebody who had not written it checked that it is as strict as before. The changes after seeds 468 and 8325
are older than its first commit, so they were judged from the code, and by taking them out again.

| change | verdict |
| --- | --- |
| After seed 8325, the operator also condemns a store whose node is down. | **As strict.** It changes what recovery may assume, and no check. It is kinder than life, where `abreast rebuild` needs the node up, and it never mattered: see below. |
| After seed 468, the sender is told of a stream that was refused or whose receiver is gone. | **Kinder than the real driver, but nothing rests on it.** A real sender hears at once if the socket closes, and after 5 s (log) or 60 s (checkpoint) if the machine vanishes. It never hears of a receiver that is frozen, or whose disk hangs, once all is sent. The state machine's own timeouts must cover that, and do. |
| A broken checkpoint may go unnoticed at both ends; the log is held up as the sync set changes. | **Stricter.** Each adds a fault and removes no check or limit. The progress reports that came with the first are ones that the real driver gives. |

With both kindnesses taken out (no sender is ever told of a refusal or a missing receiver, and the operator tries each second until the node is awake),
seeds 0 to 99,999 broke no promise and every cluster became whole. The same seeds pass with the simulator as it is, after the rule was added that a node halts if its log is of a later epoch than the coordinator's.

## The faults that a seed plays

A seed chooses a cluster of two to five nodes, its delays, and ten seconds of faults:

| area | faults |
| --- | --- |
| network | lost, repeated and late messages; partitions, including one-way ones |
| processes | kills and power cuts; pauses, including those that the clock misses; clock drift; two processes with one name |
| disks | old, empty, damaged and stuck disks; failed syncs; holes in a log; lost and wrong stores; forgotten epochs |
| coordinator | outages, and writes that take effect after they have timed out |
| operator | switchovers and changes of membership |

Every answer to a client is checked against the promises. Then the faults stop, and within half a minute writes must resume and every member must serve. Some seeds go further:

- They leave a lasting defect on the primary, demand steady writes from the rest, and add other faults. The primary cannot open connections, or its store hangs, or its disk keeps stalling, with or without the coordinator.
- They do the same with one node's link, which becomes 0.2 to 2 s slower in one or both directions.
- They hang a backup's disk, and lose the primary before it can drop that node.

Seeds from 1,000,000,000 have three to six nodes in zones. They also cut off whole zones, lose them with their disks, and move nodes between them.
