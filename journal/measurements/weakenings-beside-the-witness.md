# The simulator's tests that the witness had weakened, and the leads about it

[A review](edited-tests-after-3e800ce6.md) called three edits to the simulator's tests weaker or doubtful. All are put right.

| test | what was wrong | now |
| --- | --- | --- |
| `a_backup_leaves_only_once…` | On some seeds the killed node stayed in the sync set for 0.9 s, so the scene was over by then. Its last message can come after the news of its death. | The news is repeated. `DropLastWitness` loses a write on all 20 seeds, and without it the cluster must serve. |
| a third member with a stuck disk | It had been left to random schedules. | `it_stands_in_for_one_whose_disk_is_stuck` is back, and also requires that the watermark has every committed write. |
| four weakenings | Each also switched the witness off. | None does. See below. |

None of the four is harmless beside the witness.

| weakening | story | breaks |
| --- | --- | --- |
| `ElectLongest` | A replaced primary with a long tail is the only node that can stand. | `Saved`, on 20 of 20 seeds |
| `PromiseFromDisk` | A backup's disk goes back to before an election, and it meets the replaced primary. | `Linearizable` or `Saved`, on 20 of 20 |
| `CommitInOwnZone` | The primary's zone is cut off, and still reaches the coordinator. | `TwoZones`, on 30 of 30 |
| `CountUntilTick` | The last member of a zone is removed, and a power cut then costs the primary's disk. | 12 of 300 fail. Without the power cut none of 300 does. |

The random searches for the first two are kept, with the same seeds. They now switch the witness off by name, and the seed must pass with only that off.

## Leads

These are from [the testers' list](testers-leads.md), under "The witness" and "The operator's tools".

| lead | outcome |
| --- | --- |
| the sync set drops the only witness of earlier writes; an etcd user without the prefix | B607, staged with a folder that takes no watermark |
| `NoWitness` flaps | B608 |
| an etcd that withholds `status` has no guard against filling | No longer so, by reading: the guard counts the node's own writes. |
| a `BLPOP` gets `-UNCERTAIN` at 6 s | No bug, by reading: a pop that was served is a write, which waits until nothing has committed for 5 s. |
| a witness that is being rebuilt; a change of zones | The random runs have both, and check `Witnessed`. Not tried on real processes, and nor was TLS. |
| stale text | The glossary's "watermark" and the README's B84 are corrected. The other two had been. |
| `accept-loss` stays armed while the only other member opens its data | So it does, by reading, and `status` says so. The runbook said otherwise, and is corrected. |
| another cluster's node at a dead member's address blocks `accept-loss` | Left, by reading. With another secret it cannot be told from a member that may be serving. The runbook says what to do. |
| "another process has started", after a member is removed and added | That halt now has words of its own, by reading. |
