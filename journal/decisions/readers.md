# Readers stay among the voices, and a standby region must be heard

**Problem.** Every member joined the sync set, so losing the primary and one added replica stopped the cluster. Two members 80 ms away made each failover take 0.8 s, could win an election, and each got its own stream.
There was no way to go on in such a region without the first.

## Readers

**Decision, in force.** A member can be marked as a reader. It is treated as a backup outside the sync set always was, and is passed over wherever such a backup could get in: as a candidate, a backer, a member of the roll call, a witness of an addition and a judge of the leader.

| option | why or why not |
| --- | --- |
| hide readers' reports from elections, with one filter | It was the first plan. But a reader that holds committed records which the cluster has lost would then depose each leader without any election saying why, and `accept-loss` would not use its log. |
| **keep their reports, and exclude them where they would act** | Chosen. It takes a dozen places, and the simulator found two that were missed: a recovery put back a started member's old role, and an urgent handover chose from a list that had only readers. |

A change of role reuses both existing procedures. A voter becomes a reader as it would be removed. A reader becomes a voter as it would be added, and is pending until two voters have that on disk.

Their clocks have no vote either. The cluster clock tolerates one wrong machine, and a region often shares one source of time.

## Promotion

Readers never back the lease, so they cannot fence the old primary.

| option | why or why not |
| --- | --- |
| a long lease from the standby region | No second writer in any case. But every cut between the regions would stop the first, which is the opposite of what a standby is for. |
| only the operator's word that the old region is stopped | A region that lost power gets it back, with its own etcd and all its voters, and elects a primary. That is the likely accident. |
| **the word, and voters that have been away must hear the standby** | Chosen. A promotion takes most of the region's readers, and such voters need enough of them that the two sets meet. It costs a confirmation when a whole region restarts while the other is out of reach. |

The first version guarded only elections. A region that is frozen and wakes holds none: its backups simply renew the lease. So a lapsed lease is guarded too.
It also took the confirmation that `abreast recover` stores for a word about the standby, which nobody had been asked for.

A tester then got two writers with a true word. The old region came back between the command and the readers' restart, heard them, and led; then the link failed again, and the readers were restarted. That race had been seen, and wrongly left to the rule that an old voter must not be heard.
Having the command tell the readers would miss one that is not running. So now voters that return change the value, and count only readers that have that change on disk. Such a reader refuses a promotion that was made before it.

The promoted value is a recovered one with an accepted loss, so the leap of positions and the rebuilding of returning nodes needed no code.

## Numbers

Three voters and three readers on one busy machine, with 40 ms added each way by a proxy, one writer, one run.

| | |
| --- | --- |
| a write, before and after the delay was added | 1.4 and 1.0 ms |
| until it is readable far away | 43 ms, at most 49 |
| a write and a current read of it far away | 87 ms |
| 5 MB of writes | cross to the far region once |
| three failovers | 0.56 to 0.61 s, and no far read refused |
| `region move`, there and back | 1.6 and 1.2 s, with writes paused for 0.16 and 0.17 s |
| from the loss of the first region to a primary in the second | 7.2 s, of which the command insists on 5 |

Not measured: a real distant link, and the main job's load on one.
