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

## The exact rules of trust

These are the rules at format level 9. [The manual](../../docs/design/recovery.md#integrity-checks) has the idea.

[`abreast trust NODE`](../../crates/cluster/src/admin/trust.rs) declares one node's data right. It works without a primary, and replaces a primary that is on the wrong side. Each other member ends up in one of three states:

| a member that | is |
| --- | --- |
| is serving, like the trusted node, and has been [shown to match it](#when-a-member-counts-as-matching) | left in service |
| is down, has lost its data, or is suspect and already in doubt | *in doubt* |
| is serving, like the trusted node, but has not been shown to match it or to differ from it | in doubt |
| lost a comparison, as the trusted node did, and is not known to differ from it | in doubt |
| is none of these | rebuilt |

A node that is rebuilt accepts a copy only of a trusted store, or of one that has since been rebuilt from such a store. So wrong data does not spread if `trust` fails halfway.

A member in doubt serves nothing and cannot be elected, and `status` says that its data differs. It starts a `verify` by itself, and then either returns to service or is rebuilt.
It is not rebuilt while a member that is not in doubt is down, since that may be the trusted one.

The doubt is recorded in the coordinator, and the other nodes also remember it and tell the member. So it holds if the coordinator was down or has lost its data, and for a member that is removed and added again with its old folder.

### When a member counts as matching

Both of these must hold, even if no member is suspect:

- Wherever any two nodes differ, the member and the trusted node have given the same digest.
- It has matched the trusted node on every key, no earlier than the latest digest of that key from any node. `trust` waits a second for this.

A `verify` that has just finished satisfies both. Without one, a correct member may be put in doubt in these cases:

- It or the trusted node is behind, or has missed a digest.
- It is copying from a wrong primary.
- It, the trusted node or the node that was asked has been restarted, rebuilt, or judged by a `trust` that found a fault, and no whole pass of the scrub has ended since.
