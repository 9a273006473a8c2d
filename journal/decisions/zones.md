# Surviving the loss of a zone

## The problem

Four nodes in three zones put two in one. When that zone died with the primary, no election was possible with 4, 5 or 6 nodes, since it could miss only one node.
And because the nearest backup confirms first, the newest writes were usually in that zone alone: after it had been cut off for 5 s, `accept-loss` cost 100,000 acknowledged writes.

## The rule

Every committed record is in two *failure domains* of the sync set. So the commit and the lease count only a backup in another domain, and an election may miss one whole domain.
Without zones each node is a domain, and the rules are the old ones. [docs/design/failover.md](../../docs/design/failover.md#zones) has them all.

These options were weighed by reasoning. Where a mutation is named, it is the losing option, built, and a story shows what it breaks.

| question | option | verdict |
| --- | --- | --- |
| how to survive two nodes | three copies of each write | It does not cover a zone of three nodes, and with three nodes it stalls on every pause. |
| which zones an election uses | those that the members last named (`ElectByNamedZones`) | A node with the only outside copy restarts under the primary's zone name, and the next election skips it. A saved write is lost. |
| | refuse a start under another zone's name | Safe, but a running cluster could never be given zones, nor a typing mistake mended. |
| | **a placement that only the primary changes, with the sync set** | Chosen. Moving into the primary's zone is the same as leaving the sync set, so it needed no new steps. |
| a cluster in one zone gains a second | stop writes until that node has them | The copy can take hours, and the operator has only added a member. |
| | **keep the old rule until it has caught up** | Chosen, and `status` says so. It holds only for the first zones: once they are in force, no fault turns them off. |
| the other zones are all down | go on in one zone | That is exactly the zone that was cut off, and whose writes were lost. It stops, and the operator can restart a backup without `--zone`. |
| a recovered value | elect by its placement (`ElectByRecoveredZones`) | The copy may be from before two nodes were moved apart, and would take their two lost disks for one zone. So its first election ignores zones, while its commits keep them. |

## What else had counted nodes

Each of these asked for "two nodes" or "any backup", and now asks for two domains: who may stand, a forced election, `member remove`, whether a slow backup may be dropped for a quick one,
whether a leader's links are too slow or its log reaches nobody, whether a successor would have a backup, and whether a backup that is out of room may leave the log to others.

## Relays

The primary sends its log to three hubs. They were chosen only by who kept up within 40 ms, so a restarted backup beside the primary got its log through one that was 10 ms away, and every write took those 10 ms.
Hubs are now spread over the zones and are otherwise the nearest, and no backup uses a hub that is over twice as far from the primary as itself, and 0.5 ms more. In that scene a write took 1.2 ms before the restart, and 0.9 ms after.
A distance is the shortest round trip in 2 to 4 s, since a single one mostly measures the wait for a core.

## Tests

| mutation | its story in `sim/tests/sim/zones.rs` breaks, on all 10 seeds | first of 4,000 random seeds that fails |
| --- | --- | --- |
| `CommitInOwnZone` | `TwoZones` | 0 |
| `LeaseFromOwnZone` | `OneWriter` | 107 |
| `OfficeInOwnZone` | `Recovers` | 65 |
| `ShrinkToOwnZone` | `Recovers` | 280, and loses a write |
| `ElectWithTwoMissing` | `Saved` | 200 |
| `ElectByNamedZones` | `Saved` | 982 |
| `PlaceEarly` | `Saved` | none |
| `CountWhileMoving` | `Saved` | 817 |
| `ElectByRecoveredZones`, `VouchForRestoredValue` | `Saved` | random seeds restore no value |
| `ElectWithoutZones` | `Recovers` | not run |

Without a mutation, 32,000 seeds with zones kept every promise. `contract/zones.rs` loses each zone in turn, with its disks, under load, on 4, 5 and 6 real nodes.

## What is left

- A zone is one fault. A second within about a second, before the sync set has followed, still needs one of them back.
- If etcd's own disks are rolled back to before a change of zones, nothing shows it, and two stale nodes can elect by the old placement. That is B85.
