# An audit of the groundwork, before 0.4.0

[The review of the design](../studies/structure.md) asked for changes to the structure, the tests and the tools. This is what the tree has of each.

## Structure

| item | state |
| --- | --- |
| 1, 2: one state for a request, typed refusals, and a quick path | [Done](../decisions/request-structure.md). |
| 3: the format level reaches the code that writes | [Done](../decisions/format-level-in-the-log.md). It was raised once, to 9. |
| 4: one snapshot of the store's state, and one verdict | [Done](../decisions/one-verdict.md). |
| 5: safety apart from the choice of a leader | **Mostly:** [the judges](../decisions/fitness.md) and [the custody of data](../decisions/custody.md) are apart. Only the simulator asserts the invariants. The driver still drops leases by the digests and works out who can save a write, and the simulator sees neither. |
| 6: an import has its databases to itself | Left, as was decided. |
| 7: one queue for slow writes | [Done](../decisions/large-writes-among-hot-keys.md). |
| 8: one guard of files, and one miss path | **Half.** [The guard](../decisions/one-guard-of-files.md) is done. `Reader` still has several places for an answer, and no one type for its mode: the work on lookups went on in that file until the release. |

A search for runs of six equal lines among all that was added since `9608effa` found 144 pairs. Of the 48 that are not boilerplate, those that were read are traits' signatures, imports, and the steps of tests' scenes. The only logic that the product repeats there is three lines long, and stays.
By name, no public item in Rust is unused.

## Tests

| item | state |
| --- | --- |
| A case fails if a node panics or exits unasked | [Done](../decisions/tests-that-see-crashes.md), except for the nodes that `abreast up` starts. |
| The checker's crashes and partitions use the shipped replay | Done. |
| CI upgrades from the real `9608effa`, rolls back, and opens its data | Done. |
| `Cluster.ready` waits for the sync set; each case is named in its script | Done. |
| Scenes wait for states, and do not sleep | **Missed.** 357 files still have a fixed sleep of 0.5 s or more, of 359. Changing one changes a fault test's timing, and needs a run on its bug. |
| The files' layout is behind one module | **Mostly.** 66 scripts use it, and about 35 still spell a name out. One case checks those names against a real node. |
| Each script proves that it reached its fault | Done for shims, and [nearly](#scripts-with-small-disks) for small disks. |
| The loose tests | [Five of six](#the-loose-tests). |
| CI takes 15 minutes | **Missed:** [it takes 24](#the-time-of-ci). |
| `bench-late.py`, the generator's patch, and stolen time in reports | Adopted. `abreast bench load` and `slow_seconds.py` report stolen time. The other benchmarks do not. |

### The loose tests

| test | was | now | checked |
| --- | --- | --- | --- |
| `lone_new_log_waits_for_ever.py` | The offer could take 50 s, and had had 20. | It has 20 s, and no offer is a failure. | It takes under 1 s. |
| its cases `other` and `running control` | They pass on B652's build. | They still do, since they guard the fix. The script says which part. | With the acceptance not passed on, `other` alone fails. With the command not repeated, the other two fail. With the old log left out of the offer, all fail. |
| B373 | It noticed no broken connection or change of primary. | Each needs a handover in a node's log. | It fails if its connection is killed. |
| B532 | The plain case passed on its bug. | It is gone. The other case is the same scene, and also looks for the logs. | That one [had failed](../bugs/532-full-disk-leaves-log-deleted.md) in 3 runs of 3 on its bug. |
| `stop_hides_failed_copy.py` | A stop could take 120 s. | It had its 60 s back already. | |
| B610 | It ran alone, for no recorded reason. | Its fix was [withdrawn](../bugs/610-old-cursor-starts-again.md). The script's cases no longer run alone. | |
| `parking.rs` | A checkpoint need not end within 3 s. | **Unchanged.** That limit was an accident of the scene, and failed on a busy machine. Speed belongs in benchmarks. | |

### Scripts with small disks

Each of about 55 was searched for a check of its fault, and most of those with none were read. Most either wait for a refusal or a status, or shrink the disk to what is used just then, which holds whatever the store's size.
These could have passed without their fault, and now check for it:

| case | what it checks | seen to object |
| --- | --- | --- |
| B48, B634 | The backup lacks data before the deletions. | with less data |
| B94 | The log that the absent member lacks has been trimmed. | with less data |
| B184 | A write is refused. | with no filler |
| B244 `full` | The role has moved. | with no filler |
| B470 | A node has found no room for its pool. | with less data |
| B642, B649 | The runs are larger than the free room. | B649, with more room |
| B44 | The writes were refused, or all were made. | not tried |
| B586 | A copy was sent. | not tried |
| B663, B669, B696, B699, B709 | Their shim has struck. | not tried |

**Still unproven:** B46 and `compaction_stuck.py` need a merge that does not fit, B49 a second copy that does not, and B103 a checkpoint that does not. Their disks are full, but they do not ask a node whether it met that.

### The time of CI

On 32 cores the build took 3.7 minutes, the Rust tests 7.2, the short checks 1.3 and the bug scripts 12.4.
The scripts take 14,500 s in all, 30 at a time at most, after 2.4 minutes for those that run alone. These are that run's times, replayed through the scheduler:

| scheduler | the scripts take |
| --- | --- |
| as it is | 793 s, where the real run took 744 |
| with each case's seconds measured again | 792 |
| and with the 71 unmeasured cases counted as small | 762 |

So a better order gains nothing, and each other step raises the load on timed tests. [The last rise](../decisions/quick-strict-ci.md) had already been taken back in part. None was taken so near a release.
Fifteen minutes needs a second machine, or scenes that do not depend on time.

## Late finds

**A backup during a rebuild** (`3011e0ec`). Its window is a few instructions wide, and has no hook. The test makes an export fail while the rebuild is under way, which takes the same branch. It fails without the fix.

**The same backup was then refused as "not confirmed",** 20 times in 147 with a rebuild every 0.7 s. The first guess was that the node had given no digest. In fact all four agreed, every time.
An order to rebuild withdraws the node's digests a moment before the rebuild begins, and a withdrawn digest was taken for a disputed one. The backup is now taken again: 348 of 348 succeeded. A unit test covers the distinction, and none the race.

**`accept-loss` said that the cluster could go on without a loss** while an election was under way that could not end. With no primary, it now says that there is no loss to accept so far.

**"unexpected end of file".** Every tool now says that the server closed the connection, by one rule in `explain`.

**B19's node once died of `SIGSEGV`,** in 61 runs, and **the cause is not proven.** The script scans 256 MiB of the node's memory, and then wrote to places that may have been used again meanwhile. It now reads each place once more just before it writes.
