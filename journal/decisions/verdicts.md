# The receiver of a copy checks it against the operator's verdict

`abreast trust` gives each condemned node a *verdict*: the ids of the trusted stores. The node saves it beside its health, and
installs a copy only if the source is one of those stores, or descends from a store that was rebuilt under the same verdict.

## The problem

`trust` marked the wrong backups first and the wrong primary last, so that no other wrong store would take over. In between, a backup
asked that primary for a copy, installed it, and counted as sound again. A fault test met this once, on a crowded machine, in a window of 130 ms.
With the message to the primary lost, it happened every time.

## The options

| option | why not |
| --- | --- |
| Tell the primary first. | Another wrong store takes over, and the race is the same. |
| Mark all as suspect, and then as wrong. | A copy that is already under way still lands, and a wrong member that was down can return and lead. If it stops halfway, all nodes look alike, and a second `trust` clears them all. |
| Refuse copies of the condemned stores. | It misses the members that were down. |
| Accept any descendant of a trusted store. | An old copy of the trusted store may be the one that went wrong. |
| Accept only the trusted stores themselves. | It is safe, but the repair stops if the trusted node fails after it has rebuilt another. |

The chosen check needs no order among the messages, and no change to `replication`. Its price is that a condemned node waits, and says so,
if the primary is right but the verdict does not know it, as when that member was down. A second `trust` ends the wait.

Two tests in `crates/cluster/tests/cluster/scrub.rs` lose the message to the primary: one with a restart, and one with a copy under way.
Both fail if the verdict admits every source.
