# The judges of a leader only advise

**Problem.** Five modules judged whether a leader is bad. Each was an `impl Node` inside `node`, and so could write any field, the commit position and the lease among them.
Two raised the epoch, stepped down or cut the log themselves. The choice of a leader is about to be redesigned around the delay that writers see, and that must need no new argument for safety.

**Decision, in force.** They moved to [`fitness`](../../crates/replication/src/fitness/mod.rs), beside `node` and not inside it. They read a `View`, and `node/advice.rs` acts on what they return.

| option | why or why not |
| --- | --- |
| a module inside `node` | Rust lets a child see its parent's private fields, so nothing would be enforced |
| a snapshot of facts as the view | it would work out quorums and lists of reports at every step, and most steps need none |
| take the judges out of the node while they run | the node's own report, by which it is ranked, would be made from blank judges |
| judges in `Cell`s | making a report could then change them |
| **a trait as the view, and judges that are `Copy`** | chosen. They work on a copy, which is then stored. So `measure` and `advise` are two calls, with the store between them |

Three things looked like judging and were not, so they stayed in `node`:

- The echo of a peer's clock was part of `Link`. But it also says how recent a report is, which the rules against a rolled-back coordinator rely on.
- Taking back a leader's first record cuts the log. The judges only say `Withdraw`, and the node checks that it may.
- The steps of a handover close the sequencer.

**Proof that nothing changed.** The simulator's counts for 300 seeds of each kind (usual, zoned, forgetful), and its whole traces for 12 of each, are the same byte for byte, but for the time taken. Speed was not measured.

**Left.**

- The order of candidates (`faults`, `ranked` and `rank_among` in `elect.rs`) and the preference among backups (`sync_set.rs`) are policy too, and are still in `node`.
- Each `Link` is stored in its `Peer`, though only `fitness` can see inside it.
- The driver's `store_pace` is a sixth judge, and the simulator does not run it.
- The driver still drops leases by the digests, and works out who can save a write. The simulator sees neither.

## The thresholds

[The manual](../../docs/design/failover.md#when-the-primary-is-replaced) says when a primary is replaced. These are the exact conditions, at format level 9.

### Handovers

1. **Ask.** The primary nominates a backup. The nominee makes a trial write to the coordinator, checks that a quorum hears it, and replays what was committed when the handover began.
   It must also be close, and have a time of day that does not keep jumping.
   If it is not ready in 0.5 s, the next backup is nominated too. After 10 s the handover fails, and writes have never stopped.

Elections and handovers rank nodes in the same way: first those with a fast link, then those with no known fault, then those that have [not failed to hold a lease](../../docs/design/failover.md#when-the-primary-is-replaced), then those that are not 20 ms and ten times as far from the rest as another, and then by how much they have replayed.

| a working primary hands over if | after | to |
| --- | --- | --- |
| [it keeps its writers waiting](../../docs/design/failover.md#when-the-primary-is-replaced) | 3 s | a backup that passes a probe |
| its disk is nearly full | no delay | a backup with space, if a second has space too |
| it can connect to no node, though two have connected to it | 3 s | any backup with space |
| its time of day keeps jumping | 3 s | any backup with space |

### A slow primary

A primary [gives way](../../crates/replication/src/fitness/delay.rs) if its writes take 10 ms or more, it is far shorter of one thing than a backup is, and that backup's waits would add up to at most half of the delay.
`status` names it after 1.5 s. A stall counts for a second, or for as long as it comes back every 2.5 s.

| short of | the primary | for 300 ms, the successor must |
| --- | --- | --- |
| CPU time | cannot run for a fifth of the time, at five times the backup's odds | get 1.5 times the CPU time that the primary uses |
| its disk | has syncs of 10 ms, and ten times the backup's | sync without a break, and stay as quick |
| its store | holds back writes, and most of the last nine writes or syncs took 50 ms, and ten times as long as on over half of the backups | sync at most twice as slowly |
| its links | waits 20 ms for any backup to confirm the log, and ten times what that would take the backup | have the other backups sync 1.5 times the primary's traffic, in a quarter of that time |

So the role stays when all machines are equally busy, stall together or have the same limits. It also stays if nobody writes, since slow reads alone are no reason.

### A leader that cannot serve

A leader without a lease is [replaced](../../crates/replication/src/fitness/lapse.rs) after about 4 s, whatever the cause, if another node could serve. So is one that refuses writes for want of a witness, if it cannot reach the coordinator itself.

1. Once it has gone 2 s without holding a lease for 0.5 s on end, it reports that it has *lapsed*. The backups that hear it pass that on.
2. Those nodes count towards an election as if they had no leader.
3. A node stands once it has been able to serve for 2 s. It must be in touch with such a quorum and with the coordinator, have replayed its log, and have had no jump in its time of day.
   It also needs a fast link to a node in another domain. Neither of the two may still be catching up with the leader.

So the role stays if no node would do better, and a backup that comes and goes unseats nobody. The election is like any other, and waits out the lease.

For a minute afterwards the old leader ranks behind the other nodes, and waits 10 s before it replaces one of them. A node also ranks behind while its time of day keeps jumping.

### A leader that makes no progress

A leader that can name its fault does not wait for that, and may still have a lease. It skips the first two steps of a handover. It names a successor in its reports, and whichever of the two reaches the coordinator raises the epoch.
It keeps its lease until that fences it. So while the coordinator is down it still serves reads, and it carries on if it recovers.

| the leader | gives up the role after | if |
| --- | --- | --- |
| has a sync that does not finish | 3 s | two backups' disks have worked for the last second |
| loses time to syncs of over 0.5 s, to hanging reads of its store, to a thread that has served none of its clients for 10 s, or to a stuck checkpoint that holds back most writes | 4 s of lost time, less a quarter of the time in between | two backups have lost under 1 s |
| gets neither log nor checkpoint through to any backup | 4 s | two backups are healthy |
| has no lease, because [all its links are slow](../../docs/design/failover.md#when-the-primary-is-replaced) | about 2 s | another node has a fast link to a third |
| [loses packets](../../docs/design/failover.md#when-the-primary-is-replaced) | about 5 s, at 25% loss | two backups are healthy, and no other leader has given up for this in ten minutes |
| is new, and has not replayed as far as another node had at the election, or has not replayed its epoch's first record though another node has | 2 s | that node reaches the coordinator |

`status` reports each of the first five, whether or not the role can move. The role does not move when all disks are bad.
In case it is the role that slows the disk, the limit on lost time doubles each time that a node gives up for it, up to 32 s.

An election passes over the log of a node that could not send it, if the other nodes are a quorum. A leader that could send nothing, and so never took office, steps down and removes its own first record.
That record would otherwise make its log the best.
This is rare, because a node that cannot connect to another asks that one to connect back.

### Slow and lossy links

A lease runs from when its heartbeat was sent, so a round trip of over about 0.4 s allows no lease, though no node is silent. Every report echoes the receiver's clock, so each node knows its round trip to every other.

A link is *slow* once it has been too late for a lease for 1.8 s, less a quarter of the time in between. One stall counts for at most 0.5 s. After a link recovers, it counts as slow for another 3.6 s.

- A backup with a slow link leaves the sync set if another backup has a fast link, is receiving the log, and has not been a second behind the slow one in the last 10 s.
  In that case a backup whose last echo was late does not join either. It goes on following the log, and serves reads if it is fresh enough.
- A leader whose links are all slow gives up the role once it has no lease. It waits 2 s longer for each time that it has done so in ten minutes, up to 6 s.
- A node waits two of its shortest round trips before it stands for election, and ranks last if all its links are slow. Its log is passed over if the other nodes are a quorum.
- A candidate waits for promises for an extra two of its longest round trips, and handshakes allow for the delay too. So an election that needs a distant node takes about two more round trips, or about eight if it needs that node's log.

If every link is slow, as on a badly overloaded machine, the role and the sync set stay as they are. `status` names each node that has no fast link.

Packet loss stalls one connection and then another. One backup is enough for the lease, so the leader does not notice, and [the backups judge it](../../crates/replication/src/fitness/reception.rs) instead. The leader gives up the role if both of these hold:

- Most backups, and at least two, find that their link to it has stalled for one second in the last twenty, and four times as long as any link to another backup. This rules out loss that is everywhere, or at a backup.
- One of those backups has been a second stale with nothing to replay, while another was fresh. This rules out a leader that is only busy.
