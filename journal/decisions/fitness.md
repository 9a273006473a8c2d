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
