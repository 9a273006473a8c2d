# Noticing a restored coordinator, and recovering its value

**Partly in force.** [The fault model](fault-model.md) has tightened these rules, and holds wherever the two differ.

## The problem

The coordinator's value says which nodes hold the saved writes. Three bugs came from an old or lost one.

- B85: etcd is restored and one disk is lost. The old sync set elects a primary and serves old data.
- B88: the manual recipe for a lost value forgot the epochs' ids, so a fork's folder passed for one that was long away.
- B247: it also forgot which members had started.

The recipe was seven lines of shell and Python, needed every node stopped, and trusted the operator's list of members.

## Noticing a restore

| signal | verdict |
| --- | --- |
| etcd's cluster id | Not enough: a restore with the same token and addresses keeps it (tried on 3.4). Used as well, since it catches a move to another etcd. |
| the revision | A snapshot keeps it. |
| the Raft term | A restore resets it to 2, which a young etcd has anyway. |
| the Raft index | It fell from 54 to 4 in the trial. But on a shared etcd other users' writes soon take it past the index of our last swap. |
| index minus revision, stored as one number (the first design) | It gives false alarms. etcd reports the *committed* index with the *applied* revision, so on a busy etcd the stored number is too high by whatever was in flight. A lagging member also reports an older, lower one. |
| the index before the swap, against the key's own revision (chosen) | Both errors lean to the safe side. The entry that wrote the value came after that index, and every later revision took a further entry. |

A member whose revision is below the value's is ignored. A suspicion is confirmed by a second status, after a linearizable read.
A restore keeps the key's revision, so a compare-and-swap from a cached read would succeed and hide it. Hence each swap first asks for the status too.
That is one more local round trip to etcd for each swap and each poll, and none on a write's path.

The log of a new etcd is too short for this, so it is padded: [B254](../bugs/254-restore-of-a-short-log.md).

If etcd withholds its status, nothing is noticed, and nothing stops. Only etcd 3.4 was tried.

## What to do then

| option | verdict |
| --- | --- |
| Stop elections until an operator runs a command (the first design) | Safe. But the value rarely changes, so most snapshots hold the current one, and the cluster can find that out itself. |
| Always recover the value | It restarts every node of a cluster that was serving, and stops one that has a member down. Release 0.2 rode that out. |
| A primary with a lease writes its own value back; anybody else recovers (chosen) | No gap while there is a primary, and no operator while every member can start. |

The primary's version jumps, since lost swaps may have used the next ones. A node that had adopted a lost, later epoch halts when it reads the lower one.

## What a recovered value keeps

The first design took the members' newest copy whole: epoch ids, floor and sync set. Two things are wrong with that.

- The newest copy may be of the wrong one of two histories. Its epoch ids would then have every node of the right one set its data aside as foreign.
- A node saves its copy after it has adopted a value, so even the newest can lag, and name an old sync set.

So a recovered value keeps only what no election can find out: the members, with their doubts and whether they have started, the format level, and the floor as a lower bound.
Otherwise it is blank, and the rules for blank values, which already compare every member's log, choose the history.
The winner then writes the ids of its own log's epochs back. An epoch between two of those is known to have had no primary, so two records of it are foreign. That mends B88 wherever the true history has run since.

To fetch the copies over the network, the command would need the nodes running without a value, their secrets, and a new kind of call. Instead it reads one folder, and each node amends the value at its start if its own copy is newer.
The first election waits for every member, so it sees the newest copy anyway.

The recipe took its epoch from the clock. A wrong clock would break that, so the command adds a million to the highest that it knows, and a node that knows a higher one amends it.

## Under load

One client added numbers to a set, one at a time, on three nodes and a real etcd 3.4, on a busy machine. Each fault came three times. None of 43,853 acknowledged writes was lost, and `verify` passed.

| fault | longest gap in writes |
| --- | --- |
| etcd restored under a serving primary | 0.01 to 0.14 s |
| the key deleted, and `abreast recover` under running nodes | 1.2 to 1.5 s |
| all nodes killed, etcd restored, all started | 2.2 to 2.6 s, with the restore |

## Two mistakes

- The rule for foreign epochs first held for every value. A crash test has a value with a gap in its ids, as early builds could leave, and its sound log was set aside. The rule now covers only epochs from before a recovery.
- A value recovered from a folder of 0.2 took that folder's format, 7, as its level, at which no node can start. The test for such folders had only deleted a new folder's copy. It was found with the real release, and `released_data.rs` now tries that.

## Not built: waiting for every member whenever a disk is lost

[A later decision](latest-value.md) reversed this.

That would also catch a rollback of etcd's own disks, if the lost disk is noticed. A prototype passed B85's `stale` case with it.
But that state is the same, bit for bit, as this one: a member died long ago, the power fails, and one of the other two disks is lost. Nothing is missing there, and the cluster promises to restart unattended (P39, P59).
The rule would trade that likelier case for a rollback that the manual now warns against, and `abreast recover --force` gives the same wait to an operator who has done one.
`a_power_cut_and_a_lost_disk_need_no_operator_though_a_member_is_long_gone` pins the choice.

## What remains, and why nothing can close it

- **B85.** Roll back etcd's disks, Raft log and all, and lose the primary's disk. What the old sync set and etcd hold is exactly what they would hold had nothing happened since the snapshot but the loss of that disk.
  They must go on in that case, so they go on in this one.
- **B88.** Let two histories part, lose the value, and have one folder left at the next election. The state is the same whichever history is called the true one, and if the folder is the true one's it has the last copy of saved writes (B7).
  The folder on which `recover` was run is no evidence, since it can be of either history.
- A member that was added after every surviving copy was written, and is not started, is not waited for. Nothing that is left names it. The command's output says to start such members.

## Tests

| test | shows |
| --- | --- |
| `sim/tests/sim/losses/recovery.rs` | `IgnoreRestore`, `VouchForRestoredValue`, `IgnoreNewerCopy` and `ForgetOldFloor` each lose a saved write on all 20 seeds. Of 300 random schedules of restores, recoveries and faults, 283 had a recovery, none lost a write, and one stopped for an uncommitted tail that looked like a second history. |
| `tests/bugs/data_loss/etcd_is_restored.py` | A real restore, with the nodes stopped and serving. And no alarm in 18 rounds of restarts, leader changes, lag, compaction, defragmentation and replaced members, beside another user's writes. |
| `contract/recover.rs` | The command: under running nodes, from a stale folder, with no copy, and on another cluster's key. |
| the `recover` cases of B107, B139 and B140 | The command joins no two histories. Their cases with a value made by hand remain, since such values exist. |

## The exact rules under the fault model

These are the rules at format level 9. [The manual](../../docs/design/recovery.md#an-old-or-lost-coordinator) has the idea.

### Detecting a restore

An etcd snapshot keeps every key and revision, but a restore begins a new Raft log. Between restores, each revision takes one Raft entry.
So the metadata [carries](../../crates/coordinator/src/stamp.rs) etcd's cluster id and Raft index from just before it was written. If the id has changed, or the index has since grown by less than the revision, etcd was restored.

Nodes check this with every read and before every change. Restarts, elections, compaction, defragmentation and new etcd members never trigger it, and an answer from a lagging etcd member is ignored.

A restore stops showing once the new Raft log has gained as many entries that change no key (restarts, elections, logins, leases) as the old log had in all.
So nodes pad a Raft log of under 256 entries with writes, if their etcd user may write [the cluster's prefix](../../docs/operate/security.md#etcd).

Other users of an etcd can hide any restore in that way. It is then [left to the nodes](../../docs/design/recovery.md#an-undetected-rollback).

A copied `file://` coordinator is detected [as a data folder is](../../docs/design/recovery.md#copied-folders), by the birth time of its first file.

### Recovered metadata

A primary with a lease knows that no later epoch has served, and only it changes the sync set. So after a restore it writes its own metadata back and carries on, and its backups leave that to it.
Any other node that detects the restore, running or starting, gives a primary that it does not hear 4 s for that.
With no such primary, the node that detects the restore [*recovers*](../../crates/replication/src/recovery.rs) the metadata. `abreast recover` does the same for metadata that is lost, from the copy in any data folder.

Recovered metadata keeps the members and the format level, and claims nothing about the logs. Its epoch and version jump ahead, its sync set is every member, and every process must restart.
A node that starts with a newer copy of the metadata puts that copy's members in. So the first election hears from every member of the newest copy, and compares the logs themselves:

- Two logs agree only as far as an epoch that has the same random id in both. For epochs that a node has trimmed from its log, it keeps the last 64 floors of the old metadata.
- Nobody is elected while a member has saved records that the best log cannot be shown to have, unless an operator accepts the loss. A record counts as saved if its node knows that it is committed, or received it from another node.
- Empty logs of members that have never joined the sync set, by the newest copy, do not count as lost disks, unless another member has lost data too.
- An operator must [confirm that no disk was put back](../../docs/operate/runbooks.md#confirming-that-nothing-was-put-back). The watermark went with the old metadata, and it may have been the only third record of some writes.
  If both of their disks went back too, nothing in the cluster shows it.

The winner writes the ids of its log's epochs back to the metadata. From then on, data from a clone of the cluster is recognized as foreign again.

### Ruling out a rollback

A node objects even to metadata that is too old to list it. A running node that reads metadata which cannot have come from its own restarts in place, and then objects.

A node counts in that test only by what it has said in the last 5 s, and since the listener's last pause. An older report may have lain unread through a rollback. That it is in touch counts only if the listener has heard the coordinator ever since.

### Two histories

Nodes go on from old metadata only if three memories went back, or if an operator wrongly confirmed that none did. There are then two histories:

- A node that finds a later primary's records in place of its own committed ones keeps its own, unless a loss has been accepted since. It follows nobody, and nobody leads while it runs.
- If its records are from an epoch that the old metadata never knew, it halts with its data in place, even once the others have used that epoch again.
  Such a folder looks like one from a foreign history. It is set aside as foreign only if the member has started on another folder since the two histories parted.

### The fields

Beside [the fields that elections use](../../docs/design/failover.md#the-idea), the metadata has these:

| field | meaning |
| --- | --- |
| saved | a committed record that counts as the watermark does. Only earlier releases set it. |
| changed at | the version that last changed the members or the sync set. Starts raise the version of old metadata too, but not this. |
| accepted loss | the epoch of the last `accept-loss`, and the end of the log from which it went on |
| losses | the position that each of the last 64 accepted losses named. The oldest also stands for those before it. |
| recorded since, inherited | the first epoch that `losses` covers, and where earlier epochs end in the log of the first leader since then |
| outdated by | the members that have refused to start on this metadata, because they had seen a later version |
| outdated at | for that time: the version that the first of them found. A recovery compares copies by that, since refusals and starts make a copy no newer. |
| recovery | from a recovery until a leader takes office: which copy of the metadata it rests on, that copy's floor, how far the version of an outdated copy was raised, and whether an operator has confirmed that no disk was put back |
| vouched epochs | for that time: the ids of the epochs that are known to be [no clone's](../../docs/operate/runbooks.md#data-that-cannot-be-checked) |
| bystanders | the members that are known never to have led, or joined the sync set |
| a member's start id | a random id of its last start, which its disk keeps too |
