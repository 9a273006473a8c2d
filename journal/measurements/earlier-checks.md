# What the outside check saw on earlier builds

Every run of `abreast-check` before `a240445`, newest first. [promise-checks.md](promise-checks.md) has the later ones.
None of these runs showed the numbered bugs, which were found by reading for an assumption and then staging the state that breaks it.

## The pool of extents

**No acknowledged write was lost. The only wrong replies came from keys that expired up to a second early, which is fixed.** The latest round ran on
[the pool of extents](../../docs/design/storage.md#compaction) and the new layouts, mostly with `--large`, and was repeated after the last fixes, on `35a28b1`.

| where | commit | runs | recorded operations | the crowd's writes | faults | changes of primary | failed runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, saturated | `4a50f97`, `88e3956` | 104 | 111,457,894 | 205,565,593 | 2,430 | 2,250 | **10** |
| the same, staging the early expiry | `4a50f97`, `88e3956` | 29 | 7,512,955 | 71,616,316 | 216 | 648 | **5** |
| five machines | `4a50f97`, `88e3956` | 5 | 5,932,083 | 26,754,218 | 73 | 32 | 0 |
| one machine, saturated | `35a28b1` | 51 | 63,873,206 | 127,860,268 | 1,374 | 1,236 | 0 |
| the same, staging the early expiry | `35a28b1` | 51 | 5,596,607 | 81,870,555 | 153 | 459 | 0 |
| five machines | `35a28b1` | 4 | 7,028,242 | 30,244,580 | 81 | 30 | **1** |

| failed runs | why | now |
| --- | --- | --- |
| seed 10502, and the five staged | A new primary's clock lagged after a partition, so keys expired early at the next failover. | fixed by `81e00ba` |
| seed 11200 | A thread panicked while its node restarted itself after finding damage. The node recovered. | fixed by `dcee784` |
| four | With `--nuisance slow-command`, the crowd exits if the primary changes while it sets up. | `cf7b8b2` has it try again, but it can still give up if faults follow each other too closely |
| four | The checker stalled its own proxy, and the last `verify` timed out. | fixed in the checker |
| seed 5006, on `35a28b1` | A virtual machine vanished after the load and the read-back. | the cause is not known |

The runs on `35a28b1` covered all 30 faults, both coordinators, every replay strategy, four and seven nodes, 16 MiB to 1 GiB of memory, and stores of up to 1.8 GiB.
They judged 11,510 scans, and killed a node 60 times during a compaction and 60 times just as one freed its extents. The five machines had real power loss, partitions, a full disk and slow disks.

**Not checked:** pacing, threads' placement, `RENAME` and `COPY`, sorted sets and lists of more than some thousands, and stores over 1.8 GiB.
[The journal](../decisions/outside-check.md#the-pool-and-large-keys) has the evidence, and what was tried by script: archives, `FLUSHALL`, the expiry index and the clock's rules.

## The new engine

No reply was wrong in the round before, which ran on [the new engine](../../docs/design/storage.md) and was repeated on `733e2a3`.

| where | commit | runs | recorded operations | the crowd's writes | faults | changes of primary | failed runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, saturated | four builds, up to `65e0b0f` | 320 | 298,478,749 | 359,222,773 | 7,617 | 6,563 | 0 |
| five machines, slow network | three builds, up to `65e0b0f` | 10 | 15,040,784 | 34,598,130 | 134 | 57 | **1** (seed 2001) |
| one machine, saturated | `733e2a3` | 69 | 71,160,139 | 85,886,642 | 1,700 | 1,535 | 0 |
| five machines, slow network | `733e2a3` | 4 | 5,029,010 | 8,601,465 | 43 | 24 | 0 |

**Seed 2001 failed `Recovers` because the operator's script never started a node again.** Once started, it caught up and was identical.
[The journal](../decisions/outside-check.md#the-new-engine) has the evidence, and a first trial of the wrong clock that is not counted here.

The round covered all 30 faults, both coordinators, every replay strategy, four and seven nodes, 16 MiB to 2 GiB of memory, and stores of up to ten times that.
The five machines had real power loss, partitions, lost packets, full disks, a clock an hour out, and disks capped at 100 and 400 operations a second. Nodes lost power 48 times just as they replaced the manifest.

- A primary with either cap handed over within 4 s. A backup capped at 100 kept within 1.3 s until it lost power, and was then 1 to 5 s behind, refusing reads at times. At 400 it was up to 2 s behind after a power loss.
- After every node lost power, writes stopped for 1.8 to 3.3 s, of which the nodes were down for about one. With one disk capped, they stopped for up to 8.6 s.
- On the saturated machines the worst kill took 1,108 ms and the worst switchover 545, where the aims are 1,000 and 200.

**Not checked:** pacing, and stores over 1.3 GiB. Torn blocks and lost renames are left to the [crash tests](../../docs/develop/testing.md#crash-tests).

## Version 0.1

In 0.1's last round one run of 119 failed, through a fault of the load generator's. That release's server is `bdd0b0d`'s.

| where | commit | runs | recorded operations | the crowd's writes | faults | changes of primary | failed runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, often saturated | `50c88c1` | 58 | 26,944,829 | 152,137,525 | 1,178 | 752 | 0 |
| five machines, slow network | `50c88c1` | 19 | 11,085,678 | 25,404,574 | 156 | 53 | 0 |
| one machine, often saturated | `bdd0b0d` | 33 | 15,718,596 | 83,840,309 | 670 | 410 | **1** (seed 761) |
| five machines, slow network | `bdd0b0d` | 6 | 3,256,919 | 2,539,655 | 35 | 15 | 0 |
| one machine, the generator mended: seed 761, and two new seeds | `48d65fa` | 3 | 932,875 | 7,859,063 | 40 | 32 | 0 |

**Seed 761 failed because the crowd never began.** A node was killed while the generator was connecting, and it did not try again. Now it does, and the checker is unchanged.
Killing a node at that moment stopped the generator 9 times in 12 before, and never in 12 after. The seed then passed, though on a crowded machine it got through only 7 of its 17 faults.

The round covered all 27 faults, every replay strategy, 16 MiB to 24 GiB of memory, stores of up to 40 times that, and four and seven nodes. On the five machines, nodes lost power 101 times while taking in a checkpoint.
It found two weaknesses. Two switchovers took 309 and 217 ms, where the aim is 200. And a primary whose disk was capped at 100 operations a second did not hand over, though acks took 110 to 400 ms at p99; at 40 it did.
Nodes whose disks were filled to the last byte exited within 1.3 s, and lost nothing.
**Not checked:** pacing. Torn blocks and lost renames are left to the [crash tests](../../docs/develop/testing.md#crash-tests).

Two runs failed in the round before.

**Seed 311 failed `Recovers`.** With 48 MiB of memory, serial replay and one backup's disk capped at 400
operations a second, that backup caught up about 5 s after the 60 s limit. It was then identical to the others. With the cap and
no other fault (seed 312) it also fell behind, its disk at the cap. The same faults with 1 GiB passed (319).
Such a backup [now catches up 2.4 times as fast](../decisions/slow-disk.md). **The failure itself could not be repeated:** the machines now gave the recorded clients half their writes at most, and the old build passed too,
though up to 5.9 s behind where the new one was within 0.6. A heavier stand-in failed the old build for the fix's author, and passed on the new one for an independent checker.

**Seed 414 failed because the crowd twice reported an acknowledged write as missing.** Both writes were on all four nodes. The
reads had gone to a former primary, by then a backup about 0.1 s behind, which the generator wrongly took to hold every
acknowledged write. Its rule was replaced by a sound one, which demanded a little less just after a change of primary, and then
by [a third](../decisions/outside-check.md#a-rule-that-is-as-strict), with which seed 414 passed in one run. That one still excused
a missing picture that had just been edited, until a reviewer found this and it was mended. A second reviewer found the result as strict as the first rule, and seed 414 passed again, at half its first load.
[The journal](../decisions/outside-check.md#a-write-that-was-not-missing) has the evidence.

## Earlier rounds

[The journal](../decisions/outside-check.md) has the details.

| round | runs | recorded operations | faults | what failed |
| --- | --- | --- | --- | --- |
| up to `b3b4599`, one machine | 93 | 85 million | 2,039 | 12 runs, for three faults, all fixed: expired keys were served after an outage until a record committed; a damaged table file made a node exit; a damaged `node.json` kept one from starting. 14 more through mistakes in the checker. |
| up to `b3b4599`, five machines | 8 | 13,401,177 | | One run reported 7 late expiries, for reads that did not touch the key. The check was corrected, and the history judged again. |
| `36d0393`, `322747b` | 30 | 39,215,398 | 922 | Nothing. |
| `2217d07`, `b1c3d23`, under heavy load | 24 | 22,287,423 | 426 | Seed 131, `Recovers`: a node whose `MANIFEST` was deleted exited at every start, so that run had no primary at its end, and no read-back. Fixed by `904b5f9`. |
| `904b5f9` | 19 | 13,796,490 | 266 | Seed 304, `Recovers`: a backup with 48 MiB took over 60 s to catch up. [A fix](../decisions/outside-check.md#catching-up-on-a-slow-disk) followed, but see seed 311. |
| `eb956a7`, `56e27df` | 60 | 54,373,151 | 1,110 | Seeds 311 and 414, above. |

Two promises were each tried once, on `2217d07`. A primary whose disk was capped [handed over](../../docs/design/failover.md#a-failover) after 11 s, with a gap
of 84 ms, and stalls of up to 1.5 s until then. And 1,237,838 commands and blocks that [`CLIENT MAX-DELAY`](../../docs/use/clients.md#more-requests-than-a-node-can-answer) refused left no trace.

## The gap in writes

This is the time between acknowledgements, at the client, in milliseconds. These figures are of builds before 0.1. On five virtual machines (four nodes of 2 cores; clients and etcd on the fifth), at about
7,000 checked operations and 3 MiB of bulk writes a second, with real power loss:

| fault | times | least | median | 90% | worst | reads refused by healthy backups |
| --- | --- | --- | --- | --- | --- | --- |
| the primary loses power | 73 | 584 | 711 | 731 | 766 | 0 |
| the primary is cut off, frozen or destroyed | 51 | 867 | 924 | 979 | 1,031 | 0 |
| switchover | 160 | 13 | 33 | 53 | 378 | 0 |
| the primary's disk is full | 2 | 30 | | | 30 | 0 |
| the primary's disk hangs | 2 | 3,098 | | | 3,099 | 13 |
| the primary loses power while the network is split in halves, for 3 s more | 1 | | | | 3,482 | 324 |
| every node loses power for 0.5 to 1 s, mostly with the primary's disk lost too | 25 | 1,359 | | | 3,614 | |

Those runs also had slow disks, lost packets, two machines replaced by empty ones, and faults that
changed no primary. On one machine that was busy with other work, in 38 runs:

| fault | times | least | worst | reads refused by other nodes |
| --- | --- | --- | --- | --- |
| the primary is killed | 40 | 548 | 992 | 33, all in one run |
| the primary is frozen | 38 | 871 | 1,550 | 0 |
| the primary is cut off, one way or both | 82 | 863 | 1,026 | 0 |
| switchover | 42 | 18 | 1,652 | 1 |

The aims are 1 s after a kill, 1.5 s after a freeze or a cut, and 200 ms for a switchover. The worst
freeze on the busy machine missed its aim, and so did the slowest switchovers in both places. So, in later runs on the
busy machine, did the worst kill (1,106), the worst cut (1,709) and the slowest switchovers (217 to 351). Writes torn within a 4 KiB block were not produced by the power losses.

## Tried by hand

`abreast-check` does not judge these promises, so up to `a240445` they were tried by hand from outside, mostly once.

| promise | what was seen |
| --- | --- |
| A store from another history is never served or elected; a wrong value at rest is found, and overwrites nothing | 0.1 broke this: a backup with another cluster's store served it for 135 s and, made primary, had the right nodes rebuilt. That store is now set aside at the start. The rest is tested only from inside, in `crates/cluster/tests/cluster/{foreign,scrub}.rs`. |
| A nearly full disk refuses writes, also after a restart or handover, and takes deletions, whose room comes back | Three runs under load. In one, merges took the room for a moment, and 46 deletions were refused. |
| A rebuild goes in rounds, and does not send a table twice | A store of 496 MiB took two rounds, and 635 MB. |
| A write is held back for 3 s at most; foreign folders and other formats are left untouched; a restore never overwrites | Not checked from outside. |
