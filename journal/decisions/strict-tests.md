# Two fault tests that had been eased

**Decision, in force:** both tests are again exactly as strict as when they were first written, and the system was changed so that they pass.
A fault test that fails is a reason to mend the system. A review of 0.1 found that twice the test had been mended instead.

## The switchover test

It first ran with the real timeouts and no excuse. It failed on a stalled machine, and `97052be` gave it timeouts of 30 s. `7c484b9` added a run with the real
timeouts back, but passed that run whenever a bystander thread had been held up for 250 ms. The excuse caught **any** panic, so on a busy machine a lost write
or a differing digest would have passed too. The journal called that as strict as before, which it was not.

| option | why not, or why |
| --- | --- |
| excuse only the assertions about time | a stall would still hide a write that was left uncertain, which is what the test is for; not tried |
| **no excuse** | chosen: the same story, timeouts and assertions as before `97052be` |

It passed 5 times of 5, beside other people's builds. The run with long timeouts stays as well. A machine that stalls for longer than a lease can still fail the strict run,
since the cluster is then right to hold an election. That is a failure to look into, and not to excuse in advance.

## The rebuild test

`a_rebuild_ends_under_load_though_the_primary_cannot_keep_the_log_for_so_long` gave each disk a fixed 5 MiB, and wrote 100 keys every 50 ms. `3c52d8f` slowed that to every 70 ms,
and raised the free space as the data grew. Its message spoke only of the space, and the journal said nothing. That commit is reverted.

The strict test then **failed 3 times of 5**, and the fault was the system's. The log that a primary kept for a rebuild was half of what lay beyond its debts *and* its two margins.
In two traced runs that fell from 1.1 MB to under 0.15 as the data grew, which is less than is written between two checkpoints. So no round of the copy could be short enough.
Those two ended by luck, after 16 and 19 rounds, evidently when no checkpoint came during a round. The failing runs went on until the disk was short and writes were refused (inferred from where they stopped).

| option | why not, or why |
| --- | --- |
| hold off compaction during a transfer | the second round sent 9.5 MB where about 4.5 were new, so it would help; but a long transfer would run into the write stall; not tried |
| send the log beside the copy | ends whenever the link is quicker than the log, but is a new rule of replication; not tried |
| **let the kept log use the margins** | chosen: it can be given up at any moment, so it needs no margin, and it no longer counts towards refusing writes |

The test then passed 9 times of 9, run side by side. The eight runs that were traced took three or four rounds, so it still tests that a copy is brought up to date.

## The independent review

Somebody who wrote none of this compared both tests with their history. The rebuild test's body is again that of `4ce0482`, and the switchover's story, timeouts and assertions
are those before `97052be`, though it now runs in a program of its own. Nothing catches a panic: with one acknowledged write dropped on purpose in the store, both runs under load failed and named the key.
`1963282` changes the system and not the test, but it had a fault. With less than two margins to spare, the log that was kept for an absent member could leave a backup
*out* of room, so that it took no more log and never gave that log up. Such a node was made to keep none. This was found by reading, and shown by a unit test only.
With [the reserve](disk-reserve.md), kept log no longer counts towards being out, and an out backup still takes deletions, so it keeps its half again.

No other commit from 0.1 to `e5c4651` eased the checker, the simulator or a fault test of the cluster. The protocol's fuzzer leaves out the new `PSUBSCRIBE` and `PUNSUBSCRIBE`, as it does `SUBSCRIBE`.
Two checks of "too much data" moved from the commands' fixed limit to a test of the memory budget, and `b8b73a8` replaced two unit tests of the slow-disk rule together with that rule.

## A second review

Another reader went through every later change to a test, up to the new engine, and found nine that had been eased.

| test | what had happened | now |
| --- | --- | --- |
| read-ahead and permissions | its check had moved before a forbidden `AT` | moved back |
| the room's unit tests | one assertion had become a tautology, and one was dropped | the dropped one is back. The other now asks only for the room that deletions need, which is less than the old margin, since [the reserve](disk-reserve.md) changed the rule |
| deletions on a full disk | the last refusal moved from 5 MiB free to 32 KiB, with [the new rule](disk-reserve.md); its sizes halved, since the new engine compresses its data | both sides of the new boundary are asserted |
| checkpoints that pile up | it counted surviving files, and allowed more | it counts sets, at 0.1's 16 MiB of log for each, on the in-memory engine; and files on the real one |
| a fork's folder | it had lost the tuning that says which log is longer | restored |
| the advice to reset the clock | an assertion had become a wait, since it raced the heartbeats | one assertion, a second later. That is still an easing; the test cannot see the heartbeats |
| a flipped byte | it first failed on a block that a clear had made unreachable, and then excused every file | only the runs before a clear are excused, and the state must be right |
| damage met by a compaction | it had gone with RocksDB | ported |
| the fuzzer's pipelines of `SETRANGE` | its bounds became tighter and those pipelines shorter | **left:** 4,096 writes of 60 MB would take a round many minutes |

A third reader checked these repairs, and had the flipped byte's workload and the count of real files restored. One repair was first written on the wrong side of its boundary, and failed; that reader agreed that the test was wrong.
The first assertion of the scrub's test across elections had assumed who wins the first; the reader found its repair as strict.

## When the runs moved into one pool

These tests looked at the runs' files, so they were replaced together with [the layout](../../docs/design/storage.md). No limit, timing or seed changed.

| test | before | now |
| --- | --- | --- |
| damage met only after the start | flipped byte 100 of each run of over 50,000 bytes | the same in each extent that has so much, and asserts that there is one |
| a damaged checkpoint is not installed | overwrote the start of the largest run | the same bytes, found in the pool by way of an export |
| a full disk's room comes back; a long key is stored once | added up the files' lengths | adds up their allocated blocks, with the same limits. So does the fuzzer's bound on a folder |
| no reserve left | a start on a full disk deletes a stray run's file | that, and it clears a stray extent of the pool |
| an archive under load | the node's folder of hard links goes away | after `FLUSHALL` the node has no run left, which it would while the archive held one |
| a table keeps a second name while it is sent | counted the links, and passed if it looked too late | two tests. While a transfer is stalled, or an archive is held, the run is compacted away and as much is written again. That very copy must have the run's bytes |
| checkpoints that pile up, on the real engine | 16 MiB of log for every 32 runs' files | the same for the runs of an export, and also for each manifest that a checkpoint saves. It runs on the simulated disk, to see those |
| checker: damaged disk | hit one to three files, most of them runs | each run in the pool is still one target, and is hit within its own bytes. The checker reads the manifest for that, with a parser of its own. Deleting or shortening a run does that to the pool |
| checker: damaged metadata | spared the runs' files | spares the pool too |
| checker: during a checkpoint | killed once a run's file appeared, a compaction's included | kills once the pool changes while a checkpoint's thread is busy |
| checker: during a compaction, the second kill | came when a run's file was deleted | comes when the manifest loses an entry, from which moment that run's extents may be reused |

The rebuild test above was not touched, and **failed** on the new engine. Compaction counted every run as whole extents, so two small runs looked half garbage, and each round of the copy
had to send most of the store again. With padding no longer counted as garbage it still failed 1 time of 7. With tiers also judged by the runs' real sizes, as before the pool,
it passed 12 times of 12, in two or three rounds. **It still fails on an overloaded machine, and did before the pool.** Side by side at a load of 85 on 32 cores, it failed
1 time of 10 with the pool and 2 of 10 without, with rounds of the same sizes. Compaction about doubles what a round must send, and the link is only twice as quick as the writes,
so the rounds can stop shrinking. [Compaction now leaves alone what has been sent](copies-and-compaction.md), which mends that.

## Three tests and two gaps that were left

| test | what was loose | now |
| --- | --- | --- |
| the room's unit test | `!is_out()` could not fail, since kept log does not count towards that | what is available must cover the debts and half a margin, which the first case meets to the byte |
| the advice to reset the clock | it slept for a second | asserted in the first status that shows all three skews |
| the fuzzer's pipelines of `SETRANGE` | cut from 4,096 writes to about 34 | cut only by `--short-pipelines`, which `make test` passes, so its rounds are unchanged |
| `wrong-clock` | it killed every node only when the clock was ahead | it does so either way |
| a fault that missed its moment | it counted as passed | it does not count, and is played again; 32 misses in a row fail the run |

**The strict test of the advice failed,** in two runs of four, and the fault was the system's. `abreast status` asks each node for its own skew, but took the
advice from the first node, which had not yet heard the others. The advice now goes by the skews that are shown, and the test passed 20 times of 20.

**Lifting the fuzzer's cut was not enough.** About 8,800 rounds, drawn but not sent, had no pipeline of over 100 `SETRANGE`s beyond 8 MiB. So one round in 32 now begins with 4,096.
A round that was forced to begin so, at 60 MB, passed in 5.5 s.
The rounds that [the fuzzer's journal](fuzzer.md) names are played with `--short-pipelines`.

**More faults missed than were known to.** Besides those that watch the store, the faults during an election, a switchover or a rebuild now check that it is
still going on, and a refused switchover is a miss. `during-rebuild` missed 6 times of 7 in `make test`, since a small store is filled before its random wait ends.
A fault's first attempt waits as it did, and each retry halves the wait. In two runs, 64 of these faults met their moment and 14 missed. A fault that watches the store forces checkpoints after 5 s.
On a RAM disk `during-commit` then missed 28 times of 29, so for its last kill it stops the node, and wakes it again if the draft has gone.
A miss is still judged like the rest of the history. One of those runs failed because its shell exited while a node was frozen, so the kernel sent that node `SIGHUP`.

## A reading of the changes from `6598b57` to `751befa`

A reader who wrote none of them compared every changed test, and the checker, with what they replaced. This was a reading: no bugs were planted. The simulator did not change.

The replacements for the pool are as strict as the table above says, and each fails if it finds nothing to damage, count or parse. So are the engine's own tests:
the flipped bytes that are noticed must add up to exactly the runs' bytes, and the crash test has more keys and also looks for leftover extents.
The three tests and two gaps of the last section are stricter than before, and a fault's first attempt keeps its timing and its seed.

These had been eased:

| test | what had happened | now |
| --- | --- | --- |
| the cost of the usual commands | three reads of a sorted set were dropped, and its two `ZADD`s moved to the end, where they are cheapest. The new bound for such commands was 250 objects | all five are back, bounded by what they cost now. That is more than before the index: `ZRANGE -20 -1` reads up to 80 rows, and read 20 |
| a write deletes an expired key | lost its audit of the objects | restored |
| a block over the budget | 1,000 copies and deletions of a mebibyte became 30,000 small ones, since the first now fits | both run; the first must succeed, within the same bound on memory |
| a reset of the clock revives no key | its workload is the same, but the sweeper is now so quick that probably no expired key is still stored at the reset | **left:** only a unit test of the commands now reaches that case |
| two unit tests of slewing | they allow 20 s for 15, and 99 s for 70 | **left:** slewing went from a tenth to a nineteenth, to keep times to live within 5%, and the new times are what that rate needs |
| the audit of a key's objects | it passes over a sorted set's index and a list's table | **left:** the index has its own audit. A stray table beside a live list would go unnoticed |

Four other tests changed their data so as to keep their subject, since long strings are now in pieces and a cut in a list moves nothing: the CPU limit, the abandoned attempt at a block,
many readers of large values, and large deletions on a full disk. Their assertions are the same.

Three weaknesses are not easings. The checker takes a node that refuses reads to be in a rebuild, which is also true of a node that is only catching up.
Its table of pauses for each fault leaves out the attempts that missed. And the test of damage that is met only after the start waits 60 s for a scrub that comes
60 s after the election, as it did at `6598b57`, so it passes by about the time that its setup takes.

A second reader, who wrote none of them, then read every later change to an existing test or to the checker, the first reader's own, and those to the log's tests for a failed sync. None was eased against its parent commit.
The test of forged handshakes had failed because it spoke the last version of the peer protocol, and now speaks the present one.

`crashes_and_freezes` failed once, with two keys that outlived their deadlines. The virtual machine had been paused, and its wall clock stepped 35 s in the middle of the run; both reads came within 70 ms of that step, before
the nodes could have heard each other's clocks. The checker assumes a steady wall clock. Neither it nor the system was changed.

## A reading of the changes from `7f50f66` to `e71e858`

A reader who wrote none of them compared every changed test, the fuzzer, the checker and the load's judging with what they replaced. The simulator did not change, and the checker only
parses the new manifest. No seed, timeout or number in the fuzzer's `bounds` changed. [Bugs were also planted](engine-tests.md) in the new code.

Two had been eased, as side effects. The reader restored both in `78c04cd`, and both passed at the first try. A second reader, who did not write that commit, found that it only lowers the fuzzer's allowances and adds cases to the comparisons.
`81b530a` came later, and has had no second reader. It changes the forged handshakes' version from 5 to 6, and no assertion.

| test | what had happened | now |
| --- | --- | --- |
| the fuzzer | its new ordinary reads and echoes counted as work to replay and to save. After a hog, the next restart and checkpoint were allowed about 400 s more CPU and time, and the folder 6 GB more for the rest of the round. Reading 32 MiB back added about 160 s (all by the formulas) | those allowances end with their own steps |
| the comparisons with Redis at tiny sizes | a member of over two bytes is now in pieces there, which is nearly every member. So whole members, the usual kind, seldom met the tiny layouts | they run both ways |

These changed together with the rule that they test, and cannot be put back:

| test | before | now | |
| --- | --- | --- | --- |
| large holders leave room for modest ones | of 64 MiB, 28 large holders fit, 8 MiB was left for modest ones, and all was used | 8 fit, and 2 MiB is left | **weaker,** since three quarters are now a reserve. But a client that does not fit waits its turn, which has new tests, where it was refused |
| what a moderate burst leaves (new in `eea3268`) | a node of 1 GiB at 1,251 MiB is purged within a minute | it is left alone, and keeps its whole cache | the purge is [no longer wanted](resident-memory.md), and the harm that the test was for is still asserted against. No test says when a purge does come |
| two requests beyond the node's memory | the second is refused once, and closed | the first is | stricter: the second must also be read to its end and answered. It is a `GET`, so no reply of 200 MB is asked for, as none was before |
| the CPU limit | `SDIFF` of a large set and many tiny ones is refused | that is now quick, so it subtracts large, disjoint sets | the same assertions, and the cheap case has a bound in `cliffs` |
| a command over its budget is abandoned | `ZINTERCARD` | `ZINTER` | the same assertion, and `ZINTERCARD` must now succeed within 512 KiB |
| damage that a compaction meets | 10 runs | 20, which a tier now needs | as strict |
| the symbols' format and round trip | | the new format's bytes; the same 20,000 draws | as strict |
| the model of admission | the gate was open or closed for a tick | it admits what the quota allows | no assertion or scenario changed |
| the audit of a key's objects | | it passes over the pieces of a member whose value is there | pieces without a value are still strays. A surplus piece beside a value would show only in replies |

A busy hog's test (`ba4371d`) became stricter: the client that waits is now itself the largest holder, and must not be the one evicted. So did the fuzzer, whose bystanders also need 2 MiB and whose ordinary requests must be answered.
But its short run is limited by time, so the rounds with a hog leave it fewer hostile rounds. The other changes only follow new signatures.

The load judges as before unless it is given `--retry`. With that, only a write that certainly did not run is sent again, for up to 10 s, and it is still timed from when it was due; an uncertain write is still a miss.
Two things bear on comparing its figures. Its report does not say whether `--retry` was given. And it now finds a new primary by `INFO`, not by `SENTINEL`, so a failover's pause can be shorter for that reason alone.

## The seeds at which the searches for mutations begin

Each test in `crates/sim/tests/sim/seeds.rs` searches 100,000 seeds for one that breaks a promise under a mutation, from a seed that once did. Several of those starts were moved after `a240445`,
since any change to the rules changes what a seed does. A reader who moved none compared them. A move is harmless if the new seed lies within the old search, and shows the mutation.

| mutation | old start | new start |
| --- | --- | --- |
| `TrustRestarted` | 17 | 112 |
| `ElectLongest` | 6,858 | 78,962 |
| `ElectWithTwoMissing` | 50 | 148 |
| `PromiseFromDisk` | 3,217 | 25,440 |
| `TrustAtCommitted` | 468 | 10,050 |
| `CountOutsiders` | 231 | 4,836 |
| `ShrinkEarly` | 220 | 2,914 |
| `IgnoreLease` | 459 | 1,086 |
| `VouchWithoutLease` | 0 | 23 |

All nine lie within their old searches, so none was restored. Each showed its mutation at that very seed, but for `ShrinkEarly`, which now does at 3,776, also within the old search.
`CountLeaving` and `LeadWithoutBestLog` have not moved. Few seeds show `ElectLongest`, so a change to the rules can make its search take minutes. `IgnorePause` is new. The search now uses eight threads, but covers as many seeds and still finds the lowest. The 5,000 seeds without a mutation are the same.

## The last mends after a240445

These came out of attacks on fixes. Each was read by somebody who had not written it, and none was staged again: `531ba64` (B51), `0622b7a` (B73), `19da2b7` (B76),
`639fa5f` (B21, B22), `efd7d5c` (B32, B68), `522cfd4` and its sequel (B37), and the mends of B30 and B55. Nothing was found. It was not checked whether a member that is added empty after a `trust` now waits for a comparison that it does not need.

Two changed tests were read too. B72's script has the same limit on `PING`, with a longer wait behind a real lock. The test of the scrub's place (`96fe292`) makes the same assertions in another order.

## Seven edits that had no second reader

A reader who wrote none of them compared each with its parent. Two were easings, and are restored.

| commit | the edit | verdict |
| --- | --- | --- |
| `a610d68` | the test of a wipe on a full disk checked its slow readers once the store had saved position 46, and no longer 130 | **eased,** in a commit about something else. In two seeds of four it then looked at 62 and 67, before any checkpoint had passed the readers at 95 and 115. It now looks at both moments, and takes 48 s, since checkpoints wait for those readers. It fails if a set with a wipe does not interrupt them |
| `9275f9a` | the promise checker sends a `PING` before a whole pipeline | **eased:** a `PING` that failed was not recorded, so a calm node could have dropped that idle connection, or hung. The failure is now judged like a pipeline's, from the start of the pause |
| `2d716a3` | in `budget.rs`, a steady reader's rivals want 40 MiB each, where one wanted 32 | as strict. With 32 the reader is in nobody's way, which the same commit gave a test of its own. It still fails if a holder is never found to stop the queue |
| `9fcfc0e` | `contract/memory.rs` prints a reply that is an error | the same assertions |
| `2bd9238` | the checker waits until etcd is healthy, and not only listening | it comes before the cluster is made, and judges nothing |
| `daf8336` | `room.rs` makes 400 writes over 4 s for 100, and checks the sync set between them | stricter |
| `5175de5` | a staged check whose cluster does not settle | stricter: that was a scene not set, and is now a broken promise |

Only two of the first test's four seeds caught its planted bug. In the others a checkpoint from before the wipe is saved first, so the wipe passes nothing.

## The rest of what was eased or missing at a240445

| test | now | planted bug that it caught |
| --- | --- | --- |
| a reset of the clock revives no key | it runs a second time with the sweeper held asleep, and asserts that all 100,000 expired keys are still stored at each check | none was planted |
| the audit of a key's objects | a list's every byte must be read by `LRANGE 0 -1`, and a long member's pieces must have its digest, with none to spare | a table that is never deleted; a surplus piece |
| the purge after a burst | a burst takes a full node of 1 GiB past its bound, and it must be 64 MiB below that within a minute. At 1,251 MiB a node is still left alone, [on purpose](resident-memory.md) | a purge that does nothing |
| a failed node's exit | a backup whose disk gives `EIO` exits with 1 and says why, though a library's destructor would hang; and exits too if its output cannot be written | `exit` for `_exit` |
| writeback that hides a disk's error | `vfs/tests/writeback.rs`, against a model of the kernel's rule, since no disk here fails on demand | waiting on the file that is later synced |
| three workers at one claim; the probe of a successor's disk | [restored](three-workers-at-one-claim.md) by `eba5fbf`, and added by `6c379ce` | not planted again |
| large holders leave room | with large holders that take all they can and stall, modest ones still get 8 MiB of 64, within 4 s. None is refused or evicted, and 28 large ones stay | no holder is found to stop the queue |

**The last is still weaker in one way:** before `c4d6eaa` the modest ones had that room at once. That cannot come back as things are. The reserve must be able to hold a whole request, so their eighth would have to be
half of the shared pool, and [keeping large holders out of that](../bugs/067-budget-deadlock.md) evicted clients that did no harm.

## A second reading of the last edits

A reader who wrote none of them compared each with its parent. Only B72's scene and B92's were run against older programs.

| the edit | verdict |
| --- | --- |
| `4ffaaa7`, `55b6425`, `4c0ecf3`: a wipe's slow readers, the audit of a key's objects, the pause before a pipeline | stricter. Each keeps its check and adds one |
| `db59676`, `7f4595c`, `d7b8dfa`, and the tests that came with B92 and B93 | new tests. The old test of `reset-clock` runs as before, and the constant that B92 removed is the same 50 ms |
| `5286994`: the coordinator fails while two nodes go | as strict: it makes the scene certain, and no assertion changed |
| `54312ac`: faults begin once the crowd has | as strict: they now have the whole time, and a crowd that ends early fails the run |
| new modes in the scripts of B83 and B89 | the old modes are unchanged |
| the forged handshakes name version 8 | as strict: over 100 must still get as far as the proof |
| `cda693a`: two workloads in `contract/memory.rs` that now fit | as strict about refusal, with workloads that still do not fit. The old block must now succeed. The old list, of one-byte elements, is no longer run there |
| `d87dc64`: the simulator's damaged logs | **changed:** half of the runs' plainly damaged logs now have holes instead, so that fault comes half as often. The seeds and assertions are the same. **Since restored:** every seed draws plain damage as it did before, and one that does runs a second time with holes in its place. Seeds 0 to 24,999 pass |
| `a65ce81`, `13aabac`: B111's modes `emptied` and `trusted`, and a test helper that takes `&mut self` (another reader) | as strict: the old modes take the same steps, and no assertion changed |
| `f47c9e0`: the scene of B72 and B92 goes on when `FLUSHALL` waits | the limits are the same, and B92's `lost` still fails on 37dc8b3. B72's showed on a240445 in two runs of three, and the old scene in two of two, on a busy machine |

Since B92 no slow write holds a lock while it runs, so B72's script no longer reaches a wait for one. `a_patient_transaction_keeps_no_shard_while_it_waits_for_a_slow_one` still does.

## Two edits for B75

A reader who wrote neither ran the old and the new workloads of `contract/memory.rs` on 37dc8b3 and on the mended program. Both edits are as strict. Each old workload was refused only through B75, and now succeeds.

| the edit | verdict |
| --- | --- |
| 30,000 `COPY`s of 16 KiB, no longer each with a `DEL` | both programs refuse it, with the budget's own error and a peak of about 420 MiB, where the old workload took 396. The old one is now asserted to succeed, under the same bound on memory |
| a list's 3 million elements have 50 bytes, and not one | both programs refuse its `COPY` and `RENAME` with the budget's error. With one byte both now succeed. The assertions are unchanged |

## A second reading of the edits for full disks and memory

The reader wrote none of them, and compared each with its parent.

| the edit | verdict |
| --- | --- |
| `backlog_of_huge_records_outgrows_memory.py` has five more modes | as strict: the default has the same ten records and the same bound |
| `small_backup_outgrows_memory.py` has the mode `shrunk` | the default is unchanged |
| `primary_with_failing_store_stays.py` has the mode `one` | `reads` sends the same requests, and has the same limit |
| its mode `slow` delays by 0.3 s for 0.8, pipelines, and judges the pace | another scene, with one more way to fail. It was no case before, and is now B118's. No case has a store that takes 0.8 s |

## The edits that came with B107, B108 and B113

Read by a tester who wrote none of them.

| the edit | verdict |
| --- | --- |
| `0c0455b`: records in the simulator, in its checker's tests and in `history.rs`'s have epoch ids | as strict. No limit, seed or expected value changed, no random number is drawn for them, and `common_end` has two more cases |
| `0c0455b`'s stories in `losses.rs`, and `9efa409`'s test in `jumps.rs` | only added |

## Two edits that came with B112

The reader wrote neither.

| the edit | verdict |
| --- | --- |
| `7e036dc`: five searches for a weakening's seed begin elsewhere | as strict. Each must still break the same promise, with a seed that passes without the weakening, and each did at its new seed. The 5,000 seeds that must pass are the same |
| `16298ec`: a test of `trust` waits until node 0 hears the restarted node | as strict. The wait is bounded, follows the check that no copy was taken, and changes no assertion. `trust` does refuse, on purpose, while a node of the sync set is unheard. That this caused the one failure is inferred: nobody has repeated it |

## The edits that came with B116, B117, B119 and B93's handover

Read by a tester who wrote none of them.

| the edit | verdict |
| --- | --- |
| `8886f63`: `large_record_holds_its_locks.py` has the mode `wide`, which `639c656` made the open case | as strict: the default has the same workload and limit. It failed on 37dc8b3 and passes now, and `wide` fails, in one run each. The default is no longer a case, so only unit tests guard what was mended |
| `639c656`: two cases are now `mended` | their scripts are unchanged, and both passed |
| the tests in those and in `6a1c02e` | only added. No random run draws the new `HoldSeals` |

## The edits that came with B103, B118 and B141

Read by a tester who wrote none of them.

| the edit | verdict |
| --- | --- |
| `full_disk_with_reserve_lost.py flush` sends its first 3,000 removals as one block, before the reserve is lost | as strict. The old script can no longer set its scene (exit 2). The new one has the same assertions, passes, and on 37dc8b3 fails for B100's own reason: `FLUSHALL` is refused as overload |
| the shim in `primary_with_failing_store_stays.py` matches any `/store/` | the same in the old modes, where only n0 loads it. Their requests and limits are unchanged |
| `monotonic_jump_ends_keys_early.py` and `slower_link_refuses_deadlines.py` run only as `__main__` | the same when run as scripts, exit codes included |

## The edits that came with B125, and with the attacks on B87 and B111

Read by a tester who wrote none of them. The simulator's were read, and not run again.

| the edit | verdict |
| --- | --- |
| `ad5c797`: a seed that damages a log runs again with holes | as strict as before `d87dc64`: the first run draws the same faults, both must pass, and only the first is counted. No run has both plain damage and holes any more |
| `6d260fd`: a tenth of the larger seeds end with a hung backup | as strict: it draws nothing until the old phases have passed, and `members` is only moved. Its events add to the counts that must be reached |
| `a66e08e`: the mode `rebuilt`, with an audit of 8 s | the other modes keep their 60 s and their steps |
| `a6ff8af`: `sound_records_are_not_found.py` gains `slow`, and no longer asserts that a primary is found | the old modes take the same steps, with the same limits. No primary is now a failure, where it was no verdict. An open case could therefore fail as expected for that reason |

## The edits that came with B137 and B145 to B149

Read by a tester who wrote none of them.

| the edit | verdict |
| --- | --- |
| `89c18ce`: `plant` in the `scrub` tests calls `plant_bits` with 1 | as strict: it flips the same bit |
| `99b6a9d`: `python_package_small_promises.py nested` tries two more commands | stricter, with the same assertion |
| the other tests and cases in those, `5f72bac` and `3f9587f` | only added |

## The edit that came with B131

Read by a tester who did not write it.

| the edit | verdict |
| --- | --- |
| `59f680c`: `a_torn_last_group_is_dropped_whichever_block_was_lost` no longer flips a bit in the group's header | the old case was wrong: it lost no block, and demanded that a group with every record sound be dropped, which is B131. The new test is as strict. The other case and the assertions are the same, and it now really loses each block, and the first sector. `last_groups_with_damaged_headers_are_kept_through_any_crash` covers the old case's byte, and `a_group_from_an_earlier_use_of_the_file_is_not_mended` a header that does not vouch for sound batches |

## The promise checker's `serving` and `pipelines`, and the last edits

Read by a tester who wrote none of them. Only the checker's judge was run.

`f690864` excuses a connection that a former primary had to close (P46, P108). The old checks were wrong to blame that. The self-test passes, and eleven more histories were put to the old judge and the new.
Both still blame a node that never led, the new primary, a connection used after the cluster settled, a term that ended only within the calm, a record without `used_before`, and a pipeline that hangs.

**The excuse is a little wider than it need be.** The judge does not know when a node stepped down, or when a connection was made. So it also excuses a connection that was last used after the successor's election
but before the cluster was noted as settled, though the node may have accepted it as a backup. The old checks would have caught a backup that turned such a client away later. The excuse now ends when the node first serves again, or 1.5 s after its term if that is later, and the self-test has that case. That narrowing has had no second reader.
The scene `old_connections` demands that a new connection to the former primary is served, but at once, and not after a pause.

| the edit | verdict |
| --- | --- |
| the checker's four new faults | a seed now draws other faults. No limit changed |
| `7cf51e8`: the marks of `two_damaged_logs` lie amid noise | as strict: it only helps the fault to find them |
| a tenth of the simulator's seeds end with a slow link; two calls in `link/tests` have a new argument | as strict: the phase follows the old ones, and no assertion changed |
| calls of `begin` in `digests/tests.rs` have a new argument | as strict |
| `17308ea`: the mode `nested` tries one more command | stricter |
| `2e60174`: `accept_loss_uses_fork.py` has the mode `unused` | the default takes the same steps in the same order |
| the modes added to `sound_records_are_not_found.py` and `wrong_primary_serves_during_audit.py` for B131, B150, B151, B155 and B156; a scene of `last_copies.rs` moved into a function | the old modes and the story take the same steps, with the same limits. Whether `emptied` is as sensitive since B153 was not tried |

Every other line that was removed or changed since 37dc8b3 in `crates/*/tests`, the `tests.rs` files and `tests/bugs` is accounted for above, or is an import, a comment or a moved helper.
Each of the 14 cases in `cases.txt` whose line changed is still there, as `mended`.

## The edits that came with B150, B151 and B153

Read by a tester who wrote none of them.

| the edit | verdict |
| --- | --- |
| `4725605`: `sound_records_are_not_found.py` gains `late` and `reset`, shares the scene of `mute`, and names a shim's file by its node | as strict: the old modes take the same steps in the same order, with the same limits |
| `4725605`: `wrong_primary_serves_during_audit.py` gains `alone`, with an audit of 8 s | as strict: the other modes keep their delays, steps and assertions |
| the mode `emptied` is unchanged, but B153 lets its emptied node catch up | still sensitive: with B111's fix taken out, it failed in three runs of three |

## The edits since e41302e

Read by a tester who wrote none of them. Most runs were on a machine with five threads or more to a core.

| the edit | verdict |
| --- | --- |
| B160's script had 12 restarts for 40 | **eased, and restored,** with its new count of leaks kept. It passed 8 runs of 8, and fails on e41302e |
| B103's `merge` waited 90 s for 25 | **eased, and restored.** It passed 10 runs of 10 |
| B119's `wide` left `cases.txt` | **restored, as open.** It failed 4 runs of 8. `widest` stays too |
| `jumps.rs`: deadlines may be set while the log is held back | right for the bound on early keys, which now covers more. But **the old tests' own assertions were eased** with it, and are restored. They pass |
| the fixture `room()` had all its room in the reserve | no reserve is that large, so it now holds its target. No expected value changed |
| tests' first node is made to lead | as strict for those tests, which are about other things. But the fault was the system's: [B181](../bugs/181-second-member-starts-as-primary.md) |
| fewer of the cluster's stories run at once; the server's tests have their own addresses | as strict: no story changed. They disturb each other less, which none relied on |
| `scrub.rs` asks node 1 to verify | as strict. A node that lacks a digest refuses the rebuild, so one test raced, and the other could pass for the wrong reason |
| `main.rs` has the real poll of 1 s | the test was wrong: its own poll put the retry at its limit. It still fails if a start forgets the saved digests (B20) |
| `room.rs` waits for two bystanders, holds a shard sooner, and waits for calm | as strict: the waits are bounded, and lie outside what is judged. The failure was in setting the scene. The rebuild's sizes and pace are the same |
| `up.rs` keeps the taken port | as strict: no node can have had that port, and the other three must be silent |
| node-redis's scripts have the newly advised settings, and retry the first connect | as strict, with the same limits. Those of B97 and B114 still failed without the setting that they guard (before `nodeClientOptions` came), and B126's fails with `earlier` |
| `pipelined_large_writes_deadlock.py`, `parking.rs`, `full.rs`, `endless`, `nested` | stricter |
| new modes of other scripts; `remains.rs`, `folder.rs` and the simulator follow new interfaces | as strict: the old modes, seeds and assertions are the same. B139's scene saves one more key |
| `work.rs` sends `UNWATCH` after its refused `WATCH` | as strict: since B167 the next block would be aborted before it did the work that is judged. No assertion changed |
| the story of a run that is cut between rounds timed out once, and came back with the real poll | it is new, and judges the same. The cause of that timeout was not checked by this reader |
| `jumps.rs` can slow one link; `refusals.rs` has two more clients | as strict: the old tests get the same messages in the same order |

## The scene that `95e3704` changed

That commit gave `trust_compares_a_node_that_missed_a_digest_though_nobody_remembers_the_dispute` another scene, in which n2 no longer restarts, and gave no reason.
A reader who wrote neither scene restored the one of `5078427`. It failed 3 runs of 3, each time before it came to `trust`.

**The test was wrong.** It stops all four nodes, starts three, and waits for one of them to serve. But the fourth is still in the sync set, and restarted nodes rightly elect nobody without it
([failover.md](../../docs/design/failover.md), rule 3): it may have the only sound copy of an acknowledged write. To make that scene pass would risk such writes, so the system is unchanged, and this has no bug number.

**The replacement was weaker than it had to be,** since n2 went on running with all that it had heard. There are now three tests, whose names begin with `trust_compares_a_node_that_missed_a_digest_though_`:

| the name ends with | the scene |
| --- | --- |
| `nobody_remembers_the_dispute` | that of `5078427`, but the stopped node leaves the sync set before the others restart |
| `nobody_leads_or_remembers_the_dispute` | the very stops and starts of `5078427`. `trust` is run with no primary, and the fourth node is started after it |
| `the_asked_node_has_restarted` | that of `95e3704` |

All three judge the same first answer, and all three failed on it with `has_kept_up` taken out of `requests.rs`.

With [B191](../bugs/191-trust-of-rebuilt-node.md), the first digest of `a_store_must_have_matched_the_trusted_ones_last_digests_though_no_difference_is_known` is of all keys, where it was of ten buckets.
The test took a match of so few keys for enough, which is that bug. Its assertions are the same, and `the_few_digests_of_a_fresh_copy_clear_nobody` requires the opposite of a short history.

## The edits since f9b4d84

Read by a tester who wrote none of them, as far as `a86be37`.

| the edit | verdict |
| --- | --- |
| the scene of `5078427`, above | The test was wrong. Run again as it was, it left the sync set at n0, n1 and n2, and `status` said that it waited for n1, as rule 3 demands. The three that replace it are as strict |
| `digests/tests.rs` begins with a digest of all keys | as strict: the same assertions, and the old start now has a test that requires the opposite |
| `jumps.rs` counts a time to live from `count_from` | as strict for early keys, since the server counts from there too. The new schedules bound how much longer a key lasts |
| `hear_late` gives its readings an utmost; the protocol's number; `outline` in `remains.rs` | they follow new interfaces |
| the simulator's `unforgive` swaps the two histories | as strict: a first call does what it did |
| node-redis's scripts have the newly advised settings | the same limits. They now prove those settings, and no longer the earlier ones |
| new modes of the scripts of B131, B191 and B192 | the old modes take the same steps |

## The edits from a86be37 to a5188a2

Read by another tester who wrote none of them. Only B190's script was also run.

| the edit | verdict |
| --- | --- |
| B190's script clears its link if no lock is given out | As strict about the lock, but **looser about refusals**, which the old script rightly forbade. That demand is back, as an open case of B213 |
| `a_slow_network_does_not_slow_the_primarys_clock` | The test was wrong: its late readings had no round trip. The new one is as strict |
| the drift limit, and `run_schedule` | stricter |
| the crash tests run their faults on threads | as strict: the same seeds and steps. The log's main test makes 151,516 recoveries either way |
| the watcher in B126's script; the helpers of the room tests | the same limits and workloads |

A third tester read the edits from there to `6083596`. One had changed a workload needlessly: when B207's shortcut was undone, its case grew from 10 MiB to 32. The case of 10 is back beside it. The rest ease nothing.

## The edits since 29b5690

Read by testers who wrote none of them.

| the edit | verdict |
| --- | --- |
| `cad9401`: scripts wait until a stopped node has stopped, and `join_is_missed.py last` puts back the nodes' notes | As strict. That script no longer meets, by chance, a last write that both nodes have noted. The cluster then waits for `accept-loss`, as the documents say, and that loses nothing |
| `472e612`: three scripts run with nothing beside them | as strict: the scripts are unchanged, and their verdicts count |
| `1f88800`: a test may start a second cluster | as strict: only the count of clusters changed |
| `17f7467`: the test of ioredis 6 gains `socketTimeout` | **Eased, and restored** as a second test. With that setting it would have passed though the failover detector heard nothing |
| `2d9ec39`: the link tests that are not about time [allow a handshake five minutes](tests-that-raced.md) | As strict, and the go-between's is stricter. That one fails with the binding to TLS taken out. The slow link's test could still fail in a long stall |
| `92ef16a`: B192's script counts refusals from when the first was sent, since that write is now held for 3 s | stricter |
| `7506b84`: two stories of full disks [set their scenes without racing a checkpoint](tests-that-raced.md) | Both were wrong, and are as strict, by reading: no assertion or limit changed. One writes more slowly while it sets its scene. The other keeps a narrow race, since the primary hears of a trimmed log a moment late |

## The edited scripts, run on builds that have their bugs

Reading an edit does not show that a script still catches its bug, so a tester who wrote none of them ran every script that was edited between its first commit and c0f0f06.
Four old commits were built. Each case ran once unless a count is given, in its present form, on a machine with four to seven threads to a core.

**Three scripts had lost their bug, and are mended.** None of the mends has had a second reader.

| script | on the old build | now |
| --- | --- | --- |
| [B72](../bugs/072-frozen-connections.md) | passed in a review, and failed narrowly in 3 runs here | replaced: fails 12 of 12 on a240445 |
| [B41](../bugs/041-cut-off-pair-misdirects-clients.md) | passed: the mended Python package hid the nodes' half of the bug | judges the nodes too: fails 2 of 2 on a240445 |
| [B190](../bugs/190-first-readings-count-as-prompt.md) | showed in 1 run of 6 | the mode `barred` is a case too: fails 5 of 5 on f9b4d84 |

The others that showed their bug:

| build | cases |
| --- | --- |
| a240445 | B18, B20 (both), B21 `elected`, B22 (plain, `no-coordinator`), B23, B32 `backup` and `primary`, B33 `reads` and `one`, B48, B53 `small_backup`, B59 `tls`, B61 `plain`, B67 |
| 37dc8b3 | B83 (both), B88, B89 (both), B90 (both), B91, B92 (plain, `lost`), B100, B102, B103 `checkpoint` and `merge`, B109, B114 (both), B115 (both), B117, B118 `slow`, B134, B139 (plain, `damaged`), B144 |
| 37dc8b3, which lacks an earlier fix too | B87 `given-up`, `alone`, `trimmed`, `mute`, `slow`; B131 `batch`, `last`, `headers`, `torn`; B111 `emptied`, `trusted`; B141 (both). That build restores no log and has B83 and B89, so this shows that they can fail, and not that they catch their own narrower bug |
| e41302e | B104, B113, B119 (both), B131 `unnoted`, `sudden`, `riddled`, `neighbours`, B157 (both), B160, B164, B165, B173, B186; `endless`, for B157's demand |
| f9b4d84 | B191, B192, B196, B216, B234; B203 in 5 runs of 9, as when it was found |
| c0f0f06 | B131 `turns`, `sectors`, `noise`; B192 `wholly`; B207 `cut 10`, `holes 32`; B213 `refusals`; B216 `distant`; B241; B84's and B85's `files` |
| a recent build, with the Python package of 37dc8b3 | B106 (both), B137 |
| a recent build, with the clients' `earlier` settings | B97, B105, B126, B168 (all three) |

These were **not checked.** Most came with a fix and were gone within hours, so none of the four builds has them.

| cases | what happened |
| --- | --- |
| B182, B183, B185, B204, B219 to B221, B225, B131 `cross`, B150 (both), B156 `resets`, B111 `rebuilt` | passed on the nearest build |
| B22 `remade`, B151, B155 | no scene on the older build, and mended in the next |
| B32 `all`, B103 `stolen`, B118 `all` | passed, as they should: they guard against a fix that goes too far |
| B130, B184, B208, B239; the open cases of B48, B85, B88, B102 to B104 and B222 | not run on an old build |

## The edits since c0f0f06

Read by the same tester, as far as `e9c323c`. A script also compared each Rust test's assertions and numbers with those of c0f0f06.

| the edit | verdict |
| --- | --- |
| `d7c588b`: the clock's tests that kept their names | **Eased, and restored where the new clock allows.** See below |
| `d7c588b`: the clock's deleted unit tests | They tested parts that are gone. The new schedules have as many seeds, more kinds of fault, a judge at every tick and nine mutations. No script's scene or limit changed, and `contract/clocks.rs` only gained a test |
| `9a447c6`: admission's tests | **Eased with the rule.** A slow backup may now cost a quarter of the rate and 5 s of writes, where it cost 15%. One with four fifths of the speed is carried, where it fell behind alone at no cost. The documents say so. One bound had gone from 0.575 to 0.875, and is now the quarter's 0.625 |
| `ec31c36`: `remains.rs`, `wrong_join_is_accepted.py sound`, the joins' unit tests | Stricter: more must be joined, and `sound` may no longer stop, so it fails on c0f0f06. The hopeless cases now have one bit wrong in both copies, and still allow no join. Only the test of the old search's limit is gone |
| `segments.py`, `hold_notes` | As strict: the same bytes are struck and the same notes put back. B87's seeded script still fails on 37dc8b3 |
| `3b7e592`: old disks keep their identity by a hard link | As strict, and needed: a plain copy would be noticed, and the watermark would go untested. No plain copy is left where a test stages an old disk. B2's two cases and B3's two still fail on a240445 |
| `d2ceb5b`: `abreast recover` replaces the recipe | As strict for the documented way. B107, B139 and B140 run both ways. B86, B247 and B88's `unused` run only with `recover`, so B247 counts as mended for that way only. `files` may end with no primary, which is its fix |
| `d2ceb5b`: two tests wait for `kept/` | The tests raced. The wait is bounded, and demands the same |
| the simulator | Only new faults and stories. No old story, seed or draw changed |
| `3574116`: `work.rs` | The test was wrong once `EXISTS` stopped copying. As strict: `GETRANGE` gives the long steps under the same limit, and `EXISTS` and `WATCH` must still be refused |
| `08f1951`, `5fd631d`: shared helpers, and shims that must strike | The same scenes, or stricter. Thirteen of those scripts, besides those above, were run on a240445, 37dc8b3 or e41302e, and all failed |
| `01712a7`: the test that counted a heartbeat's fields is gone | Its rule is gone too, but **nothing guards the new one:** a field without a default, or a changed positional message, passes every test. [The upgrade's entry](rolling-upgrades.md) has the step that a release needs |
| protocol 11, for the eight scripts that read a peer's hello | The hello's fields and tags are those of c0f0f06, so the scripts match the same connections |
| `bad_disks.rs`, the engine's histories, and the tests that follow new names and interfaces | The same seeds, limits and assertions |

### The clock's carried-over tests

Their old numbers were put back, and three then failed. None of those breaks a promise, but the new clock is less exact than the old one there.

| test | what had changed | outcome |
| --- | --- | --- |
| one wrong wall clock | 50 seeds for 200, and steps of whole seconds only | 200 seeds again. With any step it **failed:** a node was 88 ms off, where the old clock was exact. A step within the tolerance of 0.1 s is now followed. A new test has the old steps and that bound |
| a fast node that was cut off | a lead of 150 ms for 20, judged only 5 s after the election | With 20 ms it **failed,** at 140. The promise is 250. It is now judged at every tick, against the design's 150 |
| one of two nodes restarts with a wrong clock | errors of up to 1 s for 2 | Both ranges run, and the log never leads. The test's new demand that a time to live be taken **failed** in the wider range, behind a slow link, and is made only up to 1 s, as before |
| a primary whose clocks drift | 120 s for 600 | restored, and passes |
| a lock after a start with a lagging clock | its four orders of restarts are gone | not restored: the schedules restart nodes under the same judge |
| a lone pair that disagrees, a distant backup's margin, a step back of all clocks | they expect the new design's answers | as the documents say. A lone pair with a first primary that is a day ahead now refuses deadlines |

## The edits that came with scripts, subscribers, bits and geo

Read by a tester who wrote none of them, as far as `093f674`. None of these tests was run for it.

| the edit | verdict |
| --- | --- |
| `a55701f`: `etcd_is_restored.py serving` waits before its switchover | As strict. The switchover only sets the scene, and must still succeed |
| `8601f52`: the full-disk fault stops nodes cleanly before it moves their folders | The test was wrong once a killed node's copy counted as a loss. As strict: both kills stay, and each must be recovered from. A start after a kill no longer falls on the moved folder |
| `a9661b1`: the same in two staged checks | As strict in what is judged. It drops a kill, but that came before any of their writes, and their kills on the small disk stay |
| `ed7ba19`: subscribers are judged by their own node's requests | The same check: both forms pick the same requests |
| `f96e02a`: a node's own restart counts as loading | It widens an excuse after a failure, but the test was wrong: [pubsub.md](../../docs/use/features.md#publish-and-subscribe) has had that exception since `8ac16d3`. The excuse lasts until the node first answers one of the checker's requests, which may be later than it began to serve. If it never does, that subscriber is owed nothing |
| the fuzzer, in `d531523`, `e9c9dca`, `dc5c672`, `e63991d` and `093f674` | No bound, seed or count of rounds changed, and it sends more kinds of request. But a seed now draws other rounds, so a round that the journal names needs its old build. A script relays one command in ten, and a huge one then fails in `unpack` |
| the comparison with Redis, in the same commits | The old requests are judged as before. Only new ones are excused: `PF` commands get no junk argument, and an unsorted geo search may differ in order. **It is thinner:** the same 120,000 requests are drawn from 170 shapes, where c0f0f06 had 137 |
| `88c3167`: `replay/tests/window.rs` | Its stub follows a new interface, and held nothing back before either |
| `9d31775`, `4503767`: the engine's histories | The first only adds tests. In the second the old seeds draw the same, and still merge on one thread. Both histories share one count of events, so under plain `cargo test` the new one could supply an event that the old one misses. CI runs each in its own process |

## The edits that came with zones, streams, databases and imports

Read by a reviewer who wrote none of them: `67c1135`, `658969e`, `c9e4f50`, `5eb330f`, and all from `b7ed51c` to `48c69ae8`. Only B244's script was run for it.

### Weaker than before

| the edit | what it hid, and the outcome |
| --- | --- |
| B244's `handover_to_node_without_coordinator.py` cuts off n1 in every mode | That is right, since the lowest name now wins a tie. But the script failed only if the epoch passed 2. Now the successor raises the epoch, which a node without the coordinator cannot do, so a primary that never handed over would have passed. **Restored:** it also fails if no node takes writes, or a switchover leaves the role where it was. The gap in writes is judged by the simulator's `handovers.rs` |
| `follow::a_busy_source…` sends 50 `FLUSHDB`s before each fault, where its first form sent one for every few writes | **The workload of a fault test was cut after it failed. That is against our rule.** The import never caught up, since `FLUSHDB` took 5 ms. `77ab411b` has since removed most of that cost. The first form still did not end, which was [B266](../bugs/266-frequent-flushdb-is-slow.md). **Restored** when that was mended. The source also sleeps 1 ms after every 20 shapes, so the test does not show that an import keeps up with a saturated Redis |
| the comparison with Redis | Replies to old commands are judged as before. **It is thinner:** 1,500 requests a seed from 219 shapes, for 1,250 from 170, is 7% fewer of each, and they are spread over three databases. `family` also puts `SELECT` and `SWAPDB` into the long history of sets, and a valid `FLUSHDB` into that of strings, which shortens both. **Restored,** by 1,620 requests, and those three in `is_left_out` |

### As strict, or stricter

| the edit | verdict |
| --- | --- |
| B149's `named_leader_serves_masters_readers.py` | The same fault and verdict. Its old sign that the fault had worked was B246 itself. The new one needs a question that falls between the election and the promotion |
| `PromiseFromDisk` starts at 60,118, for 25,440 and then 42,798 | Both lie within the old search. Each move was of about 17,000 seeds, so the 5,000 plain ones would probably miss such a bug. It deserves a scripted story |
| the simulator's schedule | Zones have seeds of their own. Without zones, the count of domains is that of members |
| the unit tests of `cluster/src/node/handover.rs` | Two moved to `readings.rs` with their numbers. The third became two simulated stories, with the same pauses |
| two import tests stall by a proxy, and not by signals | The stall now falls at a known place. They check that the copy was partial, and compare all data. The form with signals was never committed |
| `dump::a_damaged_payload…` | The same seed, rounds and assertions, on recorded payloads of three versions. Groups whose names are not UTF-8 are destroyed before the audit, which cannot name them. Any object that they leave still fails it |
| B228, B250, and the test of `copy-keys.py` | They test `abreast import`, with the same verdicts. B228 now also requires the exact deadline, and a cut within the list. It reads a file; `import.rs` checks deadlines after a killed copy of a server |
| the security fuzz test sends `CLIENT UNBLOCK` | The same seeds and counts, and each request still needs one reply. It would not notice a blocking command that misses its own timeout. It starts with no stream among its keys |
| the fuzzer shortens valid blocking timeouts | Only new commands are touched, and no bound changed |
| new masks in the comparison with Redis | Only for new commands: a stream's idle and delivery times and counts of nodes, a `SORT … STORE` that is cut short, and the event of a `BITFIELD` whose writes all fail |
| `coalesce.rs` | It tests a new rule, at that rule's edges. A thread now also waits at 5,000 requests a second from 50 connections, which the old test forbade |
| the tests of the headers' index | The colliding keys must now share 26 bits and not 24, since the index keeps that many. With 24 they would seldom collide |
| `MOST_LOOSE_BYTES` rose from 4 to 8 MiB | The test was not changed. `b7ed51c` had no limit in bytes, so either value is tighter. No unit test reaches the compact form by that limit |
| `pubsub.rs` and `feature_checks.py` no longer expect keyspace channels to be refused; `work.rs`, `old_formats.rs`, `table.rs`, `keys.rs` | They follow new features |
| the tests of `server/src/lib.rs` and `store/src/cache/reader.rs` | They have moved |
| Valkey's suite | More units, and fewer commands are excused |
| `67c1135`, `658969e`, `c9e4f50`, `5eb330f` | They add cases and checks, or change only the installer, the scheduling costs and text |

### Two failures in the full run of `48c69ae8`

- **`the_list_shows_what_every_connection_is_doing` found a race in the product.** The new connection loop sent replies before it brought `CLIENT LIST` up to date. It now does that first.
- **`a_long_merge_makes_way…` was wrong.** It needed 400 steps of a merge, but a helper's slice is one step, and timing decides how many slices go to helpers.
  On a busy machine 19 of 40 release runs fell short, with 61 to 99 checkpoints of 100. None stalled, which is what the test is about. The `quick` profile never showed it in 200 runs.
  The test now needs all 100 on one thread, and makes the same checks on two and on eight, with the counts that those are sure to reach. It passed 60 of 60.

## Later edits

[Those were run on their bugs](../measurements/edited-tests-on-their-bugs.md), and so were many that are only read above.
