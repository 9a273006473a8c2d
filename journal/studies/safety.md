# Closing the open bugs that lose data, and whether the design is the limit

*What came of it:* [the fault model](../decisions/fault-model.md), [custody](../decisions/custody.md), [readers and regions](../decisions/readers.md), [proof of the last write](../decisions/proof-of-the-last-write.md).

This note is about `9608effa`. Its patches, an exhaustive model and the trials are [listed at the end](#files).

## Summary

- **Keep the design, and tighten five rules.** They close B84, B86, B460, B582 and B710. The patch for rules 1 to 4 adds 136 lines to the product and removes 125.
- **There is one more bug.** A primary that was replaced can serve again after a rollback of etcd, with no disk lost. Rule 3 closes it.
- **State one fault model,** and treat what lies beyond it as a limit. B131 is beyond it.
- **Do not move to Raft.** Its libraries assume that no disk forgets, which is the very fault in these bugs.

## The fault model

> A *memory* is one node's disk, or etcd. Every saved write has a record in three. So has every addition of a member.
> Any nodes may be down, paused or cut off, and **any two memories** may be lost, damaged or put back to an earlier state.
> The cluster then keeps every saved write, or stops and says why. The loss of one node or one zone does not stop it.
> This assumes that putting etcd back takes it out of service for over 5 s.

**Why not three.** Snapshot the three memories, save a write, and put all three back. Every byte is then as after a power cut just before the write, and no process remembers better. Only asking an operator after every power cut could tell them apart.

`deploying.md` puts etcd on three of the four data machines. Snapshots of two whole machines can then take back two disks *and* etcd's majority, which is three memories. The manual should say so.

## 1. The open bugs

### Five rules

| | rule | closes | what it costs |
| --- | --- | --- | --- |
| 1 | **Three records, or refuse.** After 500 ms with no witness, new writes get `NOREPLICAS`, and held ones `UNCERTAIN`. Reads go on. | B84 | No writes while only two nodes keep up *and* etcd is down. By reading, two nodes on a shared etcd that never compacts fall to about one commit a second after 150 MB. |
| 2 | **Only a running process vouches for etcd.** An election goes on only if (a) a trusted node has been in touch, with no gap of 5 s; or (b) trusted nodes cover all *members* but one domain; or (c) every member is present, and at most one domain is empty or has lost data. The "plain failover" goes. An empty newcomer counts as empty. A pause under 5 s no longer breaks touch. | B582, B710, B460's second and third scenes | After a power cut, every member must return, or an operator confirms. So too if the primary dies while another member is down and etcd has been away for 5 s (B583's scene). |
| 3 | **A leader that is out of touch passes the same test** before it feeds a restarted node or changes its sync set. If it cannot for 5 s, it steps down, so that `status` names who is missing. | the new bug | The same wait, for a primary that has had neither a lease nor etcd for 5 s. |
| 4 | **A new member may start only once two nodes with data know of it.** The value keeps `changed_at`, the version of its last change of members or sync set. Starts cannot raise that, so they no longer mask a rollback. | B460's first scene | A lone survivor cannot add a new name. It can still take an empty node under a dead member's name and address. |
| 5 | **A recovered value asks before it elects,** since etcd held some third records. A primary with a lease still writes its value back unasked. | B86 | One confirmation after `recover`, or after a restore with no primary. |

Rule 5 detects nothing, since B86 destroys all three records. It puts the question to the one person who knows whether disks were put back.

These stay automatic: the loss of any node or zone, one failure after another down to two nodes, and a power cut with one lost disk if all members return.
Giving up that last promise was tried too. It made 302 of 1,000 random runs need an operator, against 3% with the rules above, so it is not worth it.

### The new bug

[The scene](../../tests/bugs/data_loss/replaced_primary_resumes.py): d is down, and the primary a is frozen and cut off. b and c elect, save 100 writes, and lose power. etcd's disk is put back. d starts and a wakes. a adds d to its sync set, and serves and acknowledges writes without the 100.

It showed in 3 runs of 3, and in 2 of 2 on 0.3.0. The control passed 2 of 2, and the patched build 3 of 3. The check for a rollback is in `Node::quorum`, so only elections make it, and a leader never gives up for want of a lease.

### Evidence

| check | today | with rules 1 to 4 |
| --- | --- | --- |
| exhaustive model, three nodes, two faults, two elections, two changes | 9 of 15 fault plans fail | 0 of 15 (9 million states) |
| the same, two nodes and one that is added, three changes | not run | 0 of 24 (20 million) |
| four nodes, one election, two changes | not run | 0 of 15 (191 million) |
| four nodes in three zones; three and one that is added (one election, one change) | not run | 0 of 27; 0 of 27 (99 million) |
| simulator, new random runs with up to two forgetful memories | 18 of 12,000 break a promise | 0 of 12,000 |
| simulator, the usual 7,000 seeds | all must end with no operator | no promise broken; 219 needed a confirmation, which lost nothing |
| real nodes lose the zone that has two, with the primary | not run | writes resumed in 0.59 to 0.66 s (3 runs) |
| rolling upgrade from the real 0.3.0, and back | not run | 41,208 blocks, none lost (1 run) |

The model includes rule 5. It finds a loss if any one of rules 1 to 4, or either half of rule 2 or 4, is left out. It takes elections and swaps as single steps, and has no removal of members.
With three nodes and three faults it loses a write only if at least two of them are silent. With an added member, one plan with a single silent fault fails too, in which the model lets a rebuilt node never note the members again.

On real processes, the scripts of B582, B710 and (with rule 5) B86 pass unchanged. Those of B84 and B460 can no longer set their scenes, since the write or the addition is refused. They should assert that refusal.

### What must change

`tests-to-change.txt` has the names.

- **Simulator:** 40 of 245 stories, and 16 more for rule 5. Three pinned seeds no longer show their weakening.
- **Bug scripts:** 12 of the 190 mended cases that were run. Each stages or demands something that is now refused. Rule 5 also touches those that recover or restore etcd. The contract tests and promise checkers were not run.
- **Promises:** P51 (needs three nodes or etcd), P36 and P39 (with a member down, etcd must not be away for 5 s), P126 (a cold start needs every member), P53 and P54 (a confirmation), P56 (an addition needs two nodes), P115 and Q119 (below).

### What the patches lack

1. **A mild way to confirm.** They use `accept-loss`, which names position 0 and has applications forget their positions. Add `abreast resume --nothing-was-put-back`, and the same flag on `recover`. It should only waive rules 2, 3 and 5, so the sync set's own rule still holds. The wording of `CoordinatorUnproven` needs the same care.
2. **A new cluster is exempt** (`sync_set.len() < 2`), so a snapshot from before the first election is believed. That is a hole in the fault model. Have the first election wait for every founding member.
3. Rule 4 goes by the version that a node reports, which reaches its disk a moment later. It should go by the one that is on disk.
4. The weakenings `DoubtAfterOutage`, `OverruleSigns` and `GuessAtOnce` are dead, and so is the writing side of `Config::saved`. No test or page has been edited.

The rules hold only once every member has been upgraded.

### The journal's proofs

| claim | verdict |
| --- | --- |
| B84, B86: no rule can tell the runs apart | Sound, but each rests on a promise that can go (P51, P53). |
| B460: "no rule can stop the one and not the other" | True only while adding a member leaves no trace on the older ones. Rule 4 makes the states differ. |
| `latest-value.md`: what a rollback can still do | Incomplete. It covers elections, and not a leader that resumes. |
| B131, B658, B661, B668: too little information | Sound. B668's refusal was rejected only for convenience. |
| B615: every other answer is worse | It leaves out refusing the *later* pop. |
| B689: nothing is possible in a node | Wrong. A node need not honour `READONLY`. |

### The other bugs

| bug | verdict | what to do |
| --- | --- | --- |
| B131 | Cannot be closed. If each byte is garbage in one copy or the other, n bytes have 2^n joins, and fewer than n bits of checks cannot choose. | Every copy is damaged and the cluster says so, so make it a limit. `shredded` should pass on a stop that names the position. Rule 1 removes its one silent case. |
| B615 | A refusal closes it. | Patch 2, of 13 lines: the overdue pop gets `TRYAGAIN`. Its script and B509's both pass unchanged. A worker may see that error while a slow script holds an earlier waiter's list. |
| B668 | A refusal closes it. Not built. | If the master cannot be asked, exit with 1, unless the operator gives its offset or names a marker key that was written last. That replaces `lull.rs`. The script's `pings` and `control` then need the marker. |
| B661 | Not a wrong answer. | Redis's `SCAN` may repeat keys, and `commands.md` and `upgrading.md` both say so. A refusal cannot tell that cursor from a valid one. Have the test compare sets. |
| B689 | A server change closes it. Not built. | On the cluster port, answer `MOVED` to reads in spite of `READONLY`, unless an option allows reads from backups. The `guarded` case shows that the client then follows. Those who want such reads must set the option. |
| B199, B702 | No server change closes them. | Both happen inside the client, and against Redis too. Refusing by `LIB-NAME` would also shut out correct users. List them apart, as faults of those libraries. |
| B658 | The price of the third record. | A third node would be slower still in that layout. Reword Q119, and have `status` advise a second near node. |

### Unnumbered leads that could lose data or answer wrongly

None was staged. Those marked * were confirmed by reading the code.

| lead | harm | remedy |
| --- | --- | --- |
| * A snapshot from before the first election is believed. | a second history | item 2 above |
| * The watermark that is sent again after a restore is never retried. | An idle cluster's last writes keep only two records. | Retry in `keep_raising_watermark`, as `keep_remembering` does. |
| * `seen.json` is written before the copy of the value (B698's remainder). | `recover` forgets a member that may hold writes. | Write the copy first. |
| * `--keep` has no epoch id; and `standing_loss` needs a log that ends exactly at `kept`. | `accept-loss` keeps another history than was shown. | Carry the epoch's id in both. |
| A node that is ahead counts as only one unheard domain. | a second history | Rule 2 closes it. |
| A node whose folder was deleted may go on, or exit with 0. B683's check may miss a deleted segment. | A record counts that is on no disk. | It is one memory. Stage it, and halt. |
| * An exact expiry entry deletes its key unread. | One missed `record_expiry` would delete a live key on every node, with equal digests. | None is known. Check the index against the headers in the fuzzer before the write path is reworked. |
| A cut-over from Redis 6 without `INFO`; a plain import from a lagging replica | Exit 0 without the last writes. | B668's rule |
| 0.3.0 ignores `deleted_through`. | Deleted keys may return after a roll-back on a full disk. | Stage it, or forbid that roll-back. |
| A slow subscriber that subscribes again; * `Zones:` counts a backup with no store | old messages and a gap; a false all-clear | Stage the first. Filter on `footing` for the second. |

## 2. Is the design the limit?

No. The bugs came from guessing, in order to stay available, whether a memory had gone back. A majority design faces the same question. In 3-of-5, one old disk and two absent nodes lose a write, unless rules like 2 to 4 are added to it.
openraft's FAQ calls the result of lost data undefined. raft-rs panics on a follower whose log has gone back ("to_commit … is out of range").

Figures for (b) and (c) are estimates.

| | (a) five rules | (b) 3-of-5 on the nodes, no etcd | (c) Raft in the nodes, for metadata only |
| --- | --- | --- | --- |
| lines | +136, −125, and about 150 for what is lacking | about 3,000 go, and 2,000 come | about 1,500 go, and as many come, with a library |
| rules, counted as the 99 weakenings | 3 go, about 4 come | about half go, and 15 come | about 5 go |
| bugs that vanish | B84, B86, B460, B582, B710, the new one | the same, once it has rules 2 to 4 again | none. The metadata would go back *with* the disks. |
| machines | 4, with etcd on three of them; or 7 | 5, one of which keeps only the log | 4, three of which vote |
| survives | one fault after another, down to two | any two at once, and no third | as (a) |
| rolling upgrade | no format level; tried | a new level, a fifth member, and both protocols for one release | a new level, and a move of the value |
| work | 2 to 3 hours, mostly in tests | 8 hours or more, and most stories are void | 4 to 6 hours |
| risk | low: it adds waits and refusals, and loosens only the rule for short pauses | high | middling, for no gain in safety |

Smaller majorities do not fit. 2-of-3 keeps two records, so B84 returns. 3-of-4 stops when the zone with two nodes is lost. Flexible quorums over four nodes, two domains to write and all but one to elect, are today's rule with a fixed sync set. They still need a third record once a zone is lost.

**Choose (a).** For a new product (b) would be simpler to run, and rules 2 to 4 would carry over to it. Put the random runs of patch 1 into CI, since none of today's rolls etcd back silently. After that, take no new rule for three forgetful memories.

## 3. Two features

### Members in another region

**Today** (one run; six nodes, two of them 80 ms away; no zones): a write took 1.1 ms, and was readable there after 43 ms. No distant read was refused in three failovers, and a switchover to a distant node lost nothing.
But those nodes join the sync set, so each failover waited for them and took about 0.8 s. By reading, they can also win an election, count as witnesses, and each get their own stream unless one happens to be a hub.

1. **Readers.** `member add --reader --region R`. A reader never joins the sync set, stands, backs a lease, witnesses, votes on the clock or holds writers back. Rules 2 to 4 ignore it. One filter, `voters()`, does most of this. It needs a format level, since an older node would drop the flag.
2. **Freshness** is unchanged: a reader pings the primary, and refuses reads at 2 s. It compares digests like any node.
3. **One feed.** Each region has one hub, beside the three near ones. If it stalls, another reader there becomes the hub, and the rest take no detour to the primary. Fingerprints already make a hub harmless.
4. **Planned promotion.** Make three or more readers voters, which is an ordinary join. Switch over, and make the old voters readers, which is an ordinary leave. Move etcd's members last. Nothing is lost, and writes pause for about nine round trips.
5. **Unplanned promotion** is never automatic. `abreast promote-region` makes a value in a new etcd from a reader's copy, with that region's readers as its voters, and elects their best log. It first prints the last position, and the time up to which that log was known to be complete. Only later writes can be lost.
   Readers never backed the lease, so they cannot fence the old primary. The operator must state that it is stopped. Its nodes may return only as another history.

### Failover in 250 ms after a kill

Nearly all of today's time is the wait for the lease. Fencing does not depend on its length, and reads need only that a backup stays bound for longer than the lease lasts. So shorten both.

| heartbeat, lease, slack | kill to next write: four idle nodes and etcd, 10 kills each |
| --- | --- |
| 50, 500, 75 ms (today) | median 599 ms (592 to 627) |
| 25, 180, 30 ms | **median 239 ms** (222 to 267) |

That trial changed only the three constants, and had no load. To ship it:

- **Hold writes through a short lapse,** for up to 500 ms, as reads are held. Otherwise each stall of about 130 ms refuses writes.
- **Keep the 900 ms of silence,** so that no more elections happen. About a dozen other limits are derived from `lease`, and must keep their 500 ms.
- **Let each backup say in its ping how long it is bound,** and have the primary take its lease from that. A distant one says more. Keep 575 ms until the level is raised: a short bond under an old primary's lease would allow stale reads.
- **Never take a closed or refused connection as proof of death.** A proxy or a firewall looks the same.

**Large heaps will miss this.** Linux closes a killed process's sockets only after freeing its memory. For 3 GiB that took 16 to 20 ms in huge pages, and 254 to 301 ms in small ones (3 runs each). At that rate 100 GiB takes 0.6 s.
There, 250 ms needs an option that lowers the silence too. That is safe, but a stall of that length then costs a needless failover.

## Files

- [The prototypes](../patches/safety/prototypes.patch) are four patches, which apply to `9608effa` with `git am`: the new random runs; B615; rules 1 to 4; rule 5.
- [The tools](../patches/safety/tools.patch) are the model, with every result and its shortest failing runs; the scripts behind the measured times; and `tests-to-change.txt`.
