# A third record before each acknowledgement

**Partly in force.** [The fault model](fault-model.md) has tightened these rules, and holds wherever the two differ.

## The problem

A write was acknowledged once it was on two disks. If both went back to just before it, or both lost their last group without a trace, the cluster was in the state of a power cut just before the write.
It restarted without the write, and said nothing ([B84](../bugs/084-writes-after-the-watermark.md), [B86](../bugs/086-old-disks-after-remade-value.md), and the silent part of [B131](../bugs/131-sound-records-not-found.md)).
The watermark and the nodes' notes lagged by a second. Earlier entries rejected a third record, since one in the coordinator stops writes while that is down, and one on a third node stops a cluster of two.

## The rule

Take either. A record that is on the primary and on a backup that counts is *paired*, and it commits once a *witness* has it (`replication/src/node/witness.rs`).

- **A second backup of the sync set.** It syncs the log and confirms it anyway, so this needs no new message, file or format. It may be in any zone.
- **The coordinator's watermark,** raised to the paired record at once. It is asked if there is no second healthy backup, while that one's mean delay is over twice the coordinator's and 2 ms more, and for 250 ms after it has trailed by 15 ms. The first of the two to answer counts.
- **Nobody,** once neither has kept up for 500 ms, and until one has caught up ([B608](../bugs/608-fitful-witness-stalls-writes.md) has the case of one that keeps falling behind). `status` says so on every node.

Elections needed no change. Two disks that went back belong to restarted nodes, so the election hears the whole sync set, takes its best log, and compares that with the watermark.
Two things follow for the sync set. A backup leaves only once the records that it witnessed have another witness, which may be [the swap itself](../bugs/607-dropped-witness-is-forgotten.md). And the backup that stays must hold what is paired, not only what is committed, since the watermark may name it.

Backups learn of a commit only after the witness, so no read shows an unwitnessed write either.

## What cannot be done

| case | why it stays |
| --- | --- |
| Two nodes are left, the coordinator is down, and both disks go back. | No third place answers, so the write is either refused or has no third record. The manual promises that it is taken, in clusters of any size, and `reads_and_writes_go_on_without_the_coordinator_even_as_backups_die` holds four nodes to that. |
| The coordinator was the witness, and loses its data too. | All three records are gone. What is left is the state of a cluster that had a member down, a power cut and a lost etcd, and nothing else. `recover` promises to bring that back. |

With four nodes, the first takes three failures before the two rollbacks, and the second takes two and the loss of etcd.

### The proof

Take two runs that are the same until some moment, at which both disks have a snapshot taken. In the first, the power fails just then. In the second, the coordinator and all other nodes stop just then,
the two nodes acknowledge a write, and both disks go back. Afterwards every disk, and the coordinator, hold the same bytes in both runs, and no process is left.
P51 requires the second run's write, and P43 requires the first run to serve again by itself. So the second serves too, without the write.

For B86 the coordinator stays up in the second run, and loses its data afterwards in both. P39 requires the write, and P53 that the first run serves after `recover`.
Only a weaker promise, or a record in some further place, can tell the runs apart.

### Three attempts

Each was built, and run against both bugs' scripts and 108 of the simulator's tests, which include the 7,000 random runs.

| attempt | the scripts | the simulator |
| --- | --- | --- |
| Acknowledge nothing without a witness. | B84's write is never answered. B86 shows. | 13 tests fail. Most cannot set their scene, and one is P51's own. |
| Note on disk, within a second, that there is no witness or that only two nodes run without the coordinator. A node that starts with that note counts as having lost data. | Both show. B84's snapshots, a second into the outage, must have been older than the note. | 6 fail. In seeds 74 and 1,000,000,476 the cluster waits for an operator, after faults that it is promised to survive. |
| After a recovery, elect nobody unless three logs have all that is known to be saved. | Both show. B86's third node has all that anybody still knows of. | 17 fail, among them a plain `recover` under running nodes. |

## Rejected

These were weighed by reasoning.

| option | why not |
| --- | --- |
| Always wait for a second backup | One slow backup of two would slow every write, and a cluster of two would gain nothing. |
| A small note of epoch and position on a backup that is behind | A new message and file, so a new format level. It is no quicker on a slow disk, which is the usual reason to be behind. |
| A bound in the coordinator that runs ahead of the log, and is seldom written | After every power cut the logs would end before it. |
| A record in each machine's memory, such as a file in `/dev/shm` | It would show a rollback of the data volume on a machine that stays up. It is gone after a reboot, a VM snapshot or a new container, and it puts state outside the data folder. |
| Raising the watermark before the record is paired, to save a round trip | After a power cut that costs the primary's disk, every log would end before it. It was [later built](../bugs/658-write-waits-for-two-zone-trips.md), and did. |
| Refusing writes without a witness, from four members on | It closes the first row above for such clusters, and breaks that promise. It is one more condition in `lacks_witness`, and a refusal for clients, if that trade is ever wanted. |

## Cost

The primary does a few more comparisons for each confirmation. With two backups that keep up, a write waits for the slower of the best two. The rate and p99 under load are not in this table.

One client sent one write at a time for 4 s from the fault, to real nodes with a real etcd, all in memory. The machine had three to four times more work than cores, so the medians are rough. Each is one run, and no write was lost.

| nodes | fault | longest gap before | after | median before | after |
| --- | --- | --- | --- | --- | --- |
| 4 | a backup freezes | 8 ms | 8 ms | 0.6 ms | 0.7 ms |
| 4 | the primary is killed | 646 ms | 641 ms | 0.4 ms | 0.5 ms |
| 3 | a backup is killed | 8 ms | 10 ms | 0.6 ms | 1.8 ms |
| 3 | a backup freezes | 9 ms | 28 ms | 0.5 ms | 2.4 ms |
| 3 | a backup and etcd freeze | 13 ms | 505 ms | 0.3 ms | 0.3 ms |
| 2 | none | 8 ms | 14 ms | 0.7 ms | 2.5 ms |
| 2 | etcd freezes | 8 ms | 510 ms | 0.7 ms | 0.7 ms |

With one node in each of three zones, the nearest 40 ms away and the third 200 ms, a tester measured 2.8 round trips for a write, against 1.2 in 0.3.0. A second backup that is as near as the first takes that away.

So a cluster that is down to two nodes pays a write to etcd for each group of commits. An etcd that never compacts would fill up in hours with those, and a full etcd allows no failover.
So a node compacts an etcd that is Abreast's alone, and bounds what it leaves in any other (`coordinator/src/litter.rs`).
etcd witnesses nothing during an election of its own. With three nodes, the loss of the machine that leads etcd can therefore leave a second or so of writes without a witness.

## Upgrades

Nothing stored changes. Reports have one more field, which 0.3 ignores. A backup of 0.3 is a witness like any other, and writes have one whenever the primary is new.
Three nodes were rolled from the real 0.3.0 and back under load, with the primary killed halfway each time. None of 27,924 writes was lost, `verify` passed, and the longest gap was a failover's 625 ms.

## Tests

| test | shows |
| --- | --- |
| `sim/tests/sim/losses/witnesses.rs` | Stories for both witnesses and for none, and 1,200 random schedules that end in two old disks. `CommitUnwitnessed`, `WitnessOnlyOnBackups` and `DropLastWitness` each lose a saved write. |
| `Promise::Witnessed`, in every unweakened run of the simulator | Each acknowledged write has a third record, or the primary's status says that it has none. |
| `tests/bugs/data_loss/old_disks_have_a_witness.py` | Four scenes on real processes. All four served the old value without the fix. |

The witness hid three older things, so those tests had to keep it out. Stories about two last copies now refuse the watermark, and one waits for the primary to give up on a witness.
It also hid four weakenings from their tests. Each now has [a story that catches it](../measurements/weakenings-beside-the-witness.md) with the witness in force.
