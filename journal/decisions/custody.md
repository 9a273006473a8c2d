# One type says whether a node has lost data

**Problem.** It took twelve fields of `Node`, which six modules wrote. Only two assertions kept a node from being trusted while it had lost data, or while it still looked for some.

**Decision, in force.** [`Custody`](../../crates/replication/src/node/custody.rs) holds them privately, and each change has a name.
`trusted`, `lost`, `had` and `sought` became the enum `Trust`. What is missing exists only until trust is earned, so the type has replaced both assertions.

| option | why or why not |
| --- | --- |
| one enum of all twelve | they are not exclusive. A node with only a log may be trusted or not, and keeps its way back in either case |
| two states of trust | the weakening `TrustLogBegunAnew` claims trust and forgets no loss. With two states it would have become another defect than the one that its story catches |
| **a struct, with `Footing` and a `Trust` of three states** | chosen. Only that weakening reaches the third |

**Proof that nothing changed.** The same comparison as for [the judges](fitness.md). The simulator's output is also the same before both changes and after them for each of the 115 weakenings, on two seeds of each kind.

**Left.** `store` and `is_only_doubted` are the store's health, and are still fields of `Node`, so an assertion still ties them to the footing.
The four fields of `Prospects` change in steps, because the node reads its own report between them. Working them out at once would be plainer, but might change behaviour.
