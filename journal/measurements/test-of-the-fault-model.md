# An outside test of the fault model

A model that had written none of the code tested [the fault model](../../docs/reference/contract.md#the-fault-model) for an hour, on real processes and a real etcd 3.4.
It read the manual first, and then the rules' code. It also tested what else had changed since `9608effa`.

**Two scenes lost acknowledged writes without a word, each with only etcd put back.** Both are mended. Both came from reading a rule's reason and asking what it assumes. The random runs met neither.

## What was promised

| promise | how it was checked |
| --- | --- |
| With any two memories lost or put back, every saved write is kept, or the cluster stops and says why. | random runs and scenes |
| The five promises: saved, identical, one prefix, fresh or refused, one writer. A refused write leaves no trace. | the record of each random run, and `verify` |
| No operator is needed for one node or one of three zones, for a power cut with one of those emptied, for one failure after another down to two nodes, or for an outage of etcd while three nodes keep up. | random runs and scenes |
| With no witness, writes are refused and reads go on. | a scene |
| A cold start and a new cluster wait for every member. A primary that was out of touch waits too. A lone node adds no member. Recovered metadata waits for a confirmation. | scenes |
| `status` names each wait, and its advice works. A true `resume` loses nothing. | the random runs' operator, and scenes |
| `accept-loss` gives up nothing up to the position that it names. | random runs |
| Positions jump after a restore or a loss, and each consumer of `CHANGES` is told. | scenes |

## The random runs

[`forgetful_check.py`](../../tests/promises/forgetful_check.py) runs two to five nodes, with and without zones, each in its own network namespace. Each node has two writers and a reader, and every reply is recorded with its position.
An episode begins with a healthy cluster, and makes at most two memories forget. It is of one of three kinds:

- One domain is lost, and writes must resume with no operator.
- Six to eighteen random faults follow one another.
- One side goes on without the other, and may add, remove or move members. It then goes away, memories forget, and the other side returns. This kind was added after the two losses were found, so only the later runs have it.

The operator follows `status` and the runbooks, and confirms only what is true. A run fails if it needs `accept-loss` after fewer than two memories forgot, or is not healthy again within 120 s.

| | before the fixes | after them, at `eca5f304` |
| --- | --- | --- |
| runs | 56 | 6 |
| episodes | 346 | 32 |
| acknowledged writes | 917,805 | 31,319 |
| reads | 365,890 | 27,710 |
| disks put back; emptied | 181; 96 | 20; 8 |
| etcd put back; restored; lost; only down | 97; 45; 35; 40 | 5; 10; 1; 0 |
| kills, freezes, partitions, power cuts and signals to the primary | 685 | 21 |
| losses of one domain | 32 | 5 |
| changes of side | 57 | 20 |
| members added; removed; moved to another zone | 63; 33; 11 | 3; 2; 2 |
| switchovers | 45 | 3 |
| `resume`; `recover`; `accept-loss` | 34; 87; 66 | 3; 6; 12 |
| writes that `accept-loss` gave up, all after the position that it named | 12,479 | 1,124 |

Before the fixes, up to nine clusters shared three cores, on a machine with a load of 100 to 370. After them one ran at a time, with lighter load.

No run found a lost write, a wrong reply or a panic. Three failed, each by a mistake of the check, which was then mended:

- Twice its operator did not know the advice for two histories. See the last row below.
- Once it ran `recover --force` for a rollback of an earlier episode, and then blamed the cluster for the wait.

A fourth mistake ended the mixing of releases at the first refused `finish-upgrade`, so the eight early runs with `--released` mixed less than they should have.

The judge caught each of eight doctored records. With three memories put back, a run failed with 1,326 lost writes, as it should.

**An honest operator often has only `accept-loss`.** Once a disk has been put back and the metadata recovered, `resume` would be untrue, and the loss that is offered begins at position 0. The check then excuses every earlier write, so it is weakest there.

## Finds

| what happened | harm | how often | state |
| --- | --- | --- | --- |
| A heartbeat lay unread through a pause of 4.5 s, and kept a backup in touch across a rollback of etcd. `9608effa` stopped there. | lost writes | 2 of 3 | [B735](../bugs/735-late-answer-keeps-touch.md), mended. 4 of 4 runs then waited. |
| One zone went on alone, by each of three remedies of `zones.md`. After a rollback of etcd the others elected without it. The third, a removal, also needs one disk put back. | lost writes | 2 of 2 for each. Two more runs could not set the scene. | [B736](../bugs/736-one-zone-goes-on-alone.md), mended. Each then waited. |
| A lagging replica was promoted before the cut-over, which then ignored `--marker`, and exited with 0 without 101 keys. | lost writes | 5 of 5 | [B738](../bugs/738-promoted-replica-proves-nothing.md). This test did not run its fix. |
| etcd's folder was put back with the same value and an older watermark. The idle primary did not renew it, and `status` showed no trouble. Both disks were put back later. | lost writes, with three memories | 2 of 2 | mended afterwards, as B742 |
| A node that was stopped while it restarted for damage exited with 0. | a false all-clear | 2 of 2, and twice at random | [B737](../bugs/737-stop-meets-restart.md), mended |
| So did one that had restarted, and waited for a copy. | the same | once, at random | The manual now says what 0 means. |
| A SIGTERM just before that restart was lost. | the node ran on | 1 of 3, and once at random | B737 |
| A backup that kept up outside the sync set was no witness while etcd was down. | refused writes | 2 of 2 | The promise was reworded. |
| `status` advised a lone node to add a member, and to start one that was pending. | useless advice | 2 of 2 each | reworded |
| With two nodes and no etcd, `backup`, `verify` and reads of keys that were due failed, though the runbook said that reads and `backup` go on. | a wrong page | once | reworded |
| After a `CONFIG SET` on a followed replica, one `LOLWUT` or `ASKING` there made every cut-over exit with 1. | a needless refusal | 3 of 3, and 1 of 1 | [B739](../bugs/739-foreign-read-spoils-cut-over.md). This test did not run its fix. |
| A rollback of etcd undid `finish-upgrade` unnoticed, and let the old program in on an empty folder. That node never caught up. After a `recover` there was no primary. | a stop | 2 of 2 | mended afterwards, as B743 |
| While etcd is empty, `status` may advise `resume`, which is refused. Its next line advises `recover`, which works. | useless advice | 2 of 2, and at random | open when this test ended |
| A node of `9608effa` answers `resume` with a list of its commands. | an unclear error | twice | a lead |
| A disk from before one recovery, put back before another, was said to hold saved writes that the others lack. The runbook's list of such false alarms does not have this case. | a needless stop | two random runs, and probably six more; not staged | a lead |

## What held

| area | what was tried |
| --- | --- |
| waits | With two of four members down, the other two rode out an outage of etcd, a restart of either, pauses of 7 s and an emptied primary. After the fixes, a zone of two was lost while etcd was away for 1.5 to 4.2 s, and writes resumed as soon as it was back. |
| two old disks | The cluster stopped with the third node cut off, frozen or just removed, and after a restore of etcd under an idle primary. |
| positions | Two losses in a row, restores to each side of a jump, a follower across one, and archives of level 8. 27 losses were each hit by a kill just after the election, and positions jumped every time. |
| upgrades | In nine runs the nodes went up, back and up again under recorded load, and `finish-upgrade` met a kill or a start of the old program. Six mixed clusters lost etcd or started cold. |
| files | 62 random deletions, renames and truncations under load. After most, the node was stopped, and if it exited with 0 the other disk was emptied. Only B737's kind failed. One run hung with no log kept, probably by the lost signal. No file was open to other users under a umask of 0. |
| markers | Expiry after the marker, an abandoned cut-over, a killed import, another database, and a plain import. |
| requests | 786 random pipelines, half of them half-closed, got the same replies as from `9608effa`. 4,610 elements passed through blocking pops among slow scripts and ten faults, and none was lost or doubled. |

## What was not tried

- An etcd of several members, real power losses, real snapshots, and more than one machine. All files were in RAM, and a snapshot was a copy that keeps the identity of `seen.json`.
- Heavy load, data beyond memory, slow links, wrong clocks, full or hung disks, TLS and users.
- Any Redis but 7.0, and the nightly job.
- The scenes' scripts are not in the repository. Those of the two losses were not steady on a busy machine.

## After the last fixes

On `d598b690`, `forgetful_check.py` ran the seeds 101 to 103 for two minutes each: 10 episodes and 59,607 acknowledged writes, and every promise held. The script of the ignored marker now ends with an exit code of 1 from the import.
No tester has attacked the fixes of B738 to B743.
