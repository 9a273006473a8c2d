# Showing that the coordinator's value is the latest

**Partly in force.** [The fault model](fault-model.md) has tightened these rules, and holds wherever the two differ.

## The problem

A coordinator that is rolled back below its file system shows no sign of it ([B85](../bugs/085-unaware-nodes.md)), and other users' leases can hide even a restore ([B460](../bugs/460-frozen-node-hides-restored-etcd.md)).
Nodes of the old sync set then served old data. B350's wait covered only etcd, and only nodes that had all restarted.

## The rule

It asks nothing of the coordinator (`replication/src/node/touch.rs`). An election goes on only in one of three cases.

- **A node has been in touch.** A serving primary showed it that the value was the latest, and it has heard the coordinator ever since, with no restart, no pause of 0.9 s and no gap of 5 s.
- **It is a plain failover.** Trusted nodes of two domains take part, and one has had no restart and no pause of 5 s since a primary showed it that ([B583](../bugs/583-short-etcd-outage-blocks-failover.md)).
- **The unheard members are in one failure domain.** A member is unheard if it is away, has lost data or reports a later value. Later writes were saved in two domains, so a node that took part is there, and objects as before.

Otherwise the cluster waits, names those members, and offers `accept-loss` after position 0. That loses nothing if the value was the latest.

A node may have taken part without its disk having noted the later value, or restarts may have raised the old value's version past the one that it noted. That was B85's silent last second.
So if a member of the sync set is unheard, a log outside the set that goes on in the best log's epoch is elected in its place.

## Why it is no narrower

Take two unheard members in two domains, and nobody in touch. They could have gone on by themselves: the one as primary with the other as its new backup, or both after an accepted loss.
Roll the coordinator back, and the others are in the same state as if that had not happened. So any rule that goes on there can serve old data.

The 5 s are a choice, not a proof. They must outlast an election in etcd, or the loss of one machine could stop a cluster that has a member down.
A node that is cut off, but not paused, would be fooled if the others changed the sync set, saved a write and had etcd rolled back, all within those 5 s.
The plain failover proves nothing, so it only lifts the wait, and not while a member reports a later value or two domains report lost data. It is allowed because it must be: see the last row below.

## What cannot be done

| case | the state is the same as after |
| --- | --- |
| The primary went on with a member that was added after the snapshot, and lost its disk (B460's `added`). Or that member had no data then, and has lost its disk too (B582's `newcomer`). | A power cut that costs one disk, with every member present. |
| The primary's disk is rolled back with the coordinator, and its new backup is away. | A power cut while one member is down. |
| Three of four nodes are frozen. The primary goes on with a new member, and both die. | The death of the primary, while the others stall. |
| Two of four nodes are cut off, from the coordinator too. The primary goes on with the fourth, and both die. | The death of the primary in an outage of the coordinator, while one member is down. |

The cluster must go on by itself from each of those.

## The stamps stay

Comparing etcd's Raft index with its revision is still of use. It catches the second row for an ordinary restore. It also lets a serving primary write its value back, and stopped nodes recover with no operator, where they would otherwise halt.
What went is the driver's guess at which coordinators can hide a restore (`restores_may_hide`). So the simulator's random runs have the product's rule.

## Cost

Availability, in these cases only. Each waits for a named member, or for `accept-loss`.

| case | before |
| --- | --- |
| A member is down, all others restart, and one has lost its disk. | waited with etcd, went on with a folder |
| Members of two domains are down, which takes four members, and all others restart. | went on |
| A member is down, a second dies or loses its disk, and every other has been paused for 5 s since. If they are in one domain, a pause of 0.9 s or 5 s without etcd is enough. | went on |
| All restart, one with a lost disk, while another is known to be empty after losing its own. | went on |

Nothing stored changes. Reports have one more field. A trusted node of 0.3 counts towards a plain failover. It stands for election by its own rule, so a cluster is guarded only once all are upgraded. The path of a write is not touched.

## Two mistakes

The random runs found both, as clusters that stopped after one lost disk. A member outside the sync set first counted as unheard if its log was too old to check (seed 702).
Then it did if it was empty, though it had never had data (seed 2770).

## Tests

- `sim/tests/sim/coordinator.rs`: `ElectWithoutWitnesses` and `BelieveSleeper` each lose a saved write, and `IgnoreOutsidersLog` stops the cluster. A failover rides out 3 s without the coordinator, with a member long gone.
- `unaware_nodes_serve_old_value.py stale`, `remade_value_cuts_short_history.py restored` and `frozen_node_hides_restored_etcd.py` showed the bug just before this change.
- Older tests made their second history with this very bug. The stories now have their nodes believe the value (`Fault::BelieveValue`), and the scripts leave the absent members out of it until there is a primary (`serve_old_value`).
- The story that pinned the opposite choice is replaced by two: a power cut and a lost disk need an operator and lose nothing, and a power cut alone needs none.
