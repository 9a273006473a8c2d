# Eased tests and weakened promises, put back

The review of 0.3.0 listed tests that were eased after they failed, tests that were never seen to fail, and promises that had gained an exception. A model that wrote none of those edits went through them.
All builds used the `quick` profile, on four cores of a machine with a load of 50 to 140. Bugs were planted in one build, each behind an environment variable. A result is of one run unless it gives a count.
The replacements below have had no second check.

## Eased tests, run as they were

| test | as it was | outcome |
| --- | --- | --- |
| clock: a lead of 20 ms after an election | failed, at 140 | [B505](../bugs/505-fast-node-leads-after-election.md); restored |
| clock: a time to live is taken with errors of up to 2 s | failed at seed 11 | [B506](../bugs/506-round-trip-refuses-long-ttl.md); restored |
| clock: one wall clock steps by any amount | failed, 88 ms off | [B507](../bugs/507-restart-forgets-small-correction.md); restored |
| clock: four orders of restarts | passed, once ported to the present clock | restored, with 10 ms for the old 100 |
| admission: a slow backup costs 15% | both tests failed | [B508](../bugs/508-slow-backup-costs-a-quarter.md); restored |
| the feed's scene, with no flush of another database | passed this once, but a Rust test required such a flush | [B525](../bugs/525-feed-lists-anothers-flush.md); restored. It then caught a fault in the fix |
| a waiter on a node that is cut off is told in 5 s | failed, at 7.0 s | [B526](../bugs/526-cut-off-waiter-is-told-late.md); restored |
| B247 with the old recipe | failed | mended, and a case again |
| B88's `unused` with the old recipe | failed, as with `recover` | mended, and both are cases |
| B86 with the old recipe | `files` passed; the block-level form failed, as with `recover` | both are cases again, the second an open one |
| the full-disk fault and `full_disks` kill nodes and then move their folders | neither could set its scene: all four folders counted as having lost data | **The old tests were wrong.** To serve from those copies is B84. The fault and both scenes now kill all nodes again on the moved folders, which is what had been lost. The fault and `full_disks` passed; `long_absence` was not run |
| the server's tests with the real lease | 18 of 20 passed | **Left at 60 s.** A pause of the process rightly ends a real lease, so the old form depends on the machine. Both failures were of `an_attempt_at_a_block…`, beside four other checks on its cores. One was a refusal for overload, and the other's reply was not kept. Alone it passed 8 of 8 so, and 16 of 16 with 60 s |
| `UNSUBSCRIBE` beside slow patterns | not run: it forbids what B273's fix requires | A new test needs the earlier message, then the confirmation, and then the old 1,000 pairs. It passed 12 of 12, and was not run on a bug |

## Tests that passed on their bug

| test | planted bug | now | without the bug |
| --- | --- | --- | --- |
| `serving` | the lease lapses for 0.1 s, every 4 s | It judges writes during faults that spare the primary, and a run ends with 20 s of calm. Each of those caught it | passed a run of 100 s |
| B262's plain case | an overtaken read does not turn to the checkpoint | Its read is eight times as long. 14 of 14 were refused | 4 of 4 |
| `damaged-disk` | checksums are ignored | It also damages 32 known values and reads them. It failed with 3 seeds of 3 | 6 seeds of 6, and `lost_disks` |
| the queues' judge | one wake-up in 16 is dropped | `woken` forbids a nil beside a job that was acknowledged before the timeout. It caught one in 1,273 jobs. It needs no time limit, and so misses a wake-up that a later job makes up for | 6 clusters of 6 |
| `full_disk_with_reserve_lost.py flush once` | `FLUSHALL` never trims saved replies | It saves 8 MiB more, and failed. It also requires that no number runs twice. The old form was only read | 4 of 4, each with `-TOOOLD` |

**One is left.** B100's `full_disk_with_reserve_lost.py flush`, as B103's fix changed it, passes when a wipe cannot pass the backlog: its deletions are refused for lack of room before there is one.
A scene with 40 MB of unsaved writes did not close the gate either. By reading, the unit test `only_a_wipe_passes_a_closed_gate…` still guards that rule.

## Scripts that were run on their bugs

Those of 0.2 for B85 to B171 cannot set their scenes today. Today's have the same verdicts, by a comparison of their text.

| script | run on | result |
| --- | --- | --- |
| B85, all six cases with a trigger; B88's plain case | 0.2.0 | failed |
| B108 | the mutation `NameVisibleLoss` | failed |
| B139, four cases | `CutReceived`; `ForgetDamagedEnd` | all failed; both `damaged` cases failed |
| B140 | a member that has lost data hides no history | `empty` failed. `damaged` failed once `ForgetDamagedEnd` was added, since either fix covers it |
| B149, through a balancer | a leader serves as a backup until it is promoted | failed 3 of 3 |
| B149, through Sentinel | that, and a leader is named before it serves | failed 3 of 3. With the first alone it passed, since no client is sent there |
| B171 | the runbook without its `recover` | failed |
| B45 | no early merges; that, and no paring | passed: the larger reserve is enough at this size |
| B45 | no early merges, and the old reserve | no scene, twice, which fails the run |
| B45, with its scene's bound on the reserve 24 MiB lower | all three | failed as first found: deletions were refused after 151 MiB |
| `message_before_ping` (`25641065`) | `PING` does not wait | failed |

B45's last two edits refill the disk only after a reserve was seen lent, and leave its verdict alone.

## Edits that were checked

| commit | verdict |
| --- | --- |
| `0f1d47dd`, `a0e100fe`, `7464d99f` | No assertion or promise changed: they are text, comments and moved code. There is no bug to run them on |
| `911a8af5` | It adds five promises, and eased the waiter's 5 s, which is B526 |
| `94c13fd9` | As strict. `--beyond-memory 3` gives the old run, and still fails unless that much is stored. Read only |
| `0a4caf0d` | As strict. B467's old mode takes the same steps, and fails on 0.3.0. The new one fails on `3e800ce6` |
| `b41ea769` | As strict. The scan's old mode has the same keys and pages, and passes on `3e800ce6` |
| `8850dff5` | Stricter. B267's script passes on `3e800ce6`, and fails on 0.3.0 |
| `cbd84bee` | Stricter. B495's unchanged script became a mended case, and passes |
| `3e800ce6` | **Weaker:** B48's `partly` became an open case after it failed. It has since been mended, and is a mended case |

## Promises

Every row of `PROMISES.md` was compared with the lists of 0.3.0.

| promise | verdict |
| --- | --- |
| P33 | "And hear each other" is gone again. It is marked as broken by [B251](../bugs/251-lone-pair-refuses-deadlines.md), which has a proof that no rule can mend it |
| P161 | 15% again, and held |
| P187, and the manual's exception for an empty database | The exception is gone, and it holds |
| P196 | It has its 5 s again. On the primary the error stays `-UNBLOCKED`, where 0.3.0 promised `-MASTERDOWN`: that one ends Celery's and RQ's workers, which is [B428](../bugs/428-job-workers-exit-at-failover.md) |
| a restore's digest | The old words are back, and **do not hold:** [B560](../bugs/560-digest-changes-after-restore.md) |
| Q12, Q21 | Their old words described B270 and B294. The new ones are stricter |
| all others | The same, or stricter |

## The tests of B498 to B589, on their bugs

Another model, which wrote none of them, ran every script of those bugs on `3e800ce6`, the build before their fixes. 44 cases failed there, as they should. Five more did with that commit's Python package.
It then planted bugs in `2db40dcb`, each behind an environment variable. Every Rust test below was also run with nothing planted, and passed.

| planted bug | result |
| --- | --- |
| B523, B524, B527, B544, B546, B548, B549, B550, B557, B571 | Each one's Rust test failed |
| The later fixes of B48, B85, B98, B102, B103, B104, B119, B179, B252, B293, B467, B487, B489, B490 and B492; a commit with no witness; a watermark that is not restored | Each one's new Rust tests failed, but for one below |
| B557, B561, B571, B579, B580, B585, B586, B589, which `3e800ce6` lacks | Each one's script failed |

| test that passed on its bug | why | now |
| --- | --- | --- |
| `no_plain_cursor_reads_as_a_pair` | It never read the cursor. | It does, and fails |
| B549 | Its unit test passes if every node believes a pair's cursor. | A new script sends such a cursor, and fails |
| B490 | Its unit test passes if 0.3.0's deliveries are misread, and CI ran no script. | A new script opens folders that the real 0.3.0 wrote. It fails with that bug, and on `3e800ce6` |
| B546's script, in 2 runs of 2 | It raced with the deletion of flushed keys. | It first makes 600 flushes in one block, and fails on both builds |
| B500's script, in 2 runs of 4 | No handshake had been refused. | It resets connections until one is. It failed 4 of 4, and passed 4 of 4 without the bug |
| B532's script, in 1 run of 5 | Not found. | Unchanged |

**Not checked again:** the scripts of B550, B552 to B554, B556's second, B558, B559, B563's first, B566, B567, B569 and B572 to B574. They pass on `3e800ce6`, which came before their bugs, and their entries say that they were seen to fail.
The simulator's stories that name a mutation check that for themselves. B559's listing and B561's sibling still have no test.

| commit | verdict |
| --- | --- |
| `eeb26f07` | **Weaker.** B267's scene with 8 MiB of replies, the only one that was seen to catch its planted bug, became the open case of B588 after it failed. It is as strict again once that case is mended |
| `a14712a9` | **Weaker.** F4 gained a wait that 0.3.0 did not have, which is [the price of B85's fix](../decisions/latest-value.md) |
| `60786a13` | As strict. It adds scripts and marks of broken promises, and changes no promise's words. B589's script fails on its bug |

A program compared every row of `PROMISES.md` at `2db40dcb` with the lists of 0.3.0. Only F4 is weaker, and P196 names another error, as above. P33, P161, P185, Q12 and Q21 are stricter, and the exception F13 is gone.
