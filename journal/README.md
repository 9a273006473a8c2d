# The journal

Why things are as they are. The README and docs/ say what holds now. An entry here is of its time. Its authors, testers and reviewers were all models.

| folder | what it holds |
| --- | --- |
| [decisions](decisions/README.md) | one file for each key decision, by topic: the problem, the options that lost, and their numbers |
| [measurements](measurements/README.md) | runs, reviews and checks |
| [studies](studies/README.md) | the surveys of `9608effa` on which the later work on speed, safety and structure rests |
| [patches](patches) | the prototypes and tools that entries cite. None of it is built or maintained. |
| [bugs](bugs) | `NNN-name.md` for each numbered bug: how it showed, its cause and its outcome |

## Where to start

| question | entries |
| --- | --- |
| What is the goal, and why one primary? | [the main job](decisions/main-job.md), [one primary or shards](decisions/one-primary-or-shards.md) |
| How do backups keep up? | [no analyser](decisions/replay-analyser.md), [installing as it is read](decisions/replay-as-it-is-read.md), [the viral album](decisions/replay-viral.md), [snapshots](decisions/replay-snapshots.md), [the stall](measurements/replay-stall.md) and [its cause](decisions/hot-partition-starved.md) |
| What can the hardware do? | [where the time goes](measurements/where-the-time-goes.md), and the rooflines of [requests](measurements/request-path-roofline.md) and of [storage](measurements/storage-path-roofline.md) |
| How far did the speed get, and what stops it? | [the first](measurements/first-speed-work-at-full-size.md) and [the second](measurements/second-speed-work-at-full-size.md) runs at full size, [what is left in storage](measurements/storage-path-what-is-left.md) |
| Why this request path? | [plan, then run](decisions/plan-then-run.md), [plain requests](decisions/plain-requests.md), [hot locks](decisions/hot-locks.md), [rounds](decisions/rounds.md), [sealing](decisions/sealing.md), [grouped lookups](decisions/group-lookups.md) |
| Why an engine of our own? | [the bake-off](decisions/engine-bake-off.md), [against RocksDB](decisions/lsm-engine.md), [the extent pool](decisions/extent-pool.md) |
| Where does the memory go? | [the run cache](decisions/run-cache.md), [the answer cache](decisions/answer-cache.md), [coded texts](decisions/texts-coded-once.md) |
| Who waits in an overload? | [a quota alone](decisions/quota-alone.md), [who gives way](decisions/who-gives-way.md), [a short queue at the disk](decisions/short-disk-queue.md) |
| Why is a failover safe? | [who is primary](decisions/failover.md), [the fault model](decisions/fault-model.md), [brief leases](decisions/brief-leases.md), [zones](decisions/zones.md), [clocks](decisions/steady-clocks.md) |
| How far can the tests be trusted? | [checking from outside](decisions/outside-check.md), [strict tests](decisions/strict-tests.md), [an audit of their gaps](measurements/audit-of-the-groundwork.md) |
| What was built and thrown away? | [append buffers](decisions/append-buffers.md), [a block cache](decisions/block-cache.md), [RocksDB](decisions/engine.md) |

## Upkeep

B1 to B79 come from a review of a240445. The later ones were found while those were mended and tested. B142 turned out to be B138.

`scripts/index-journal.py` writes the indexes from the entries' first lines. Give a new decision its topic in that script. When another replaces it, begin it with **No longer in force.** or **Partly in force.**, and a link.
With `--bugs` the script prints every bug with its state, which it takes from the scripts in `tests/bugs`.
