# Checking histories from outside

**Problem.** Judge a million operations in seconds, on every data type, when each failover leaves
dozens of writes unanswered. [earlier-checks.md](../measurements/earlier-checks.md) has the results.

| option | why not, or why |
| --- | --- |
| a general search for a linearization | exponential in the unanswered writes, and says nothing of backups' reads; not tried |
| append-only lists, and a search for cycles | finds every order, but tests one data type; not tried |
| **sort by reported position, and run a model** | chosen: a wrong position shows as a wrong reply, so trusting positions costs nothing |

What has no position is handled by keeping every state that still fits. To keep those few, each block
appends its id to a *trail* key, which settles whether and in what order unanswered blocks took effect,
and an album has at most two unanswered bare writes. No run reached the bound of 20,000 states.

**Is the checker right?** The model agreed with Redis 7.0 on 7,963 operations, through a throwaway proxy
that added positions and dropped connections. A real cluster whose disks were all rolled back by 3 s
failed `Saved`, `Monotonic`, `Fresh`, `OneWriter` and `Linearizable`.

**What the checker got wrong.** None of these changed a seed, a time limit or the workload.

1. *Finding a proxied connection's caller in `/proc/net/tcp`.* With 13,000 sockets on a busy machine,
   links that were not cut stalled for a minute. It now asks the kernel for the one socket. Those stalls
   did expose the store's late expiry.
2. *Random ports.* Two runs drew the same one and mixed their clients, with 7,000 violations to show for
   it. Each node now has a loopback address of its own.
3. *Ordering the primary rebuilt,* which the store rightly refuses. The fault now switches over first.
4. *Calling a key late when a read at the same position touched only other keys.* No client sees an
   expired key that way. Lateness now counts when a command meets the key. This is less than it flagged before.
5. *Judging deadlines by a monotonic clock.* The time of day jumped by 11.6 s during six runs at once, as
   the nodes' logs showed, and keys expired with it. Operations now carry both clocks. The six
   histories pass when given that jump.
6. *Trusting the final `verify`.* A backup whose digest differs rebuilds itself, which would hide it. An
   error in an undamaged node's log now fails the run. Only the last 11 runs had this check.

## Under heavy load

**Problem.** The recorded clients make 10,000 to 30,000 operations a second, and the store is built for ten times that.

| option | why not, or why |
| --- | --- |
| record faster | 600 bytes an operation is 180 MB a second at 300,000; not tried |
| more ballast | plain `SET`s that nobody reads: no hot key, collection or cold read; not tried |
| **run `abreast bench load` beside them** | chosen: it checks its own answers, and the recorded clients share its log, memory and faults |

`during-checkpoint` waits for a new table file, which a merge makes too. `during-ingestion` waits for the flag that
marks a checkpoint's files as being taken, and found it still there after all 41 of its kills. It makes the deck 27,
so a seed without `--faults` deals other faults than it did. A power cut cannot be timed so finely: the node was frozen
at the flag, and then lost power, 54 times of 63 with the flag still there.

**Totals,** on `2217d07` and `b1c3d23`: 24 runs, 22,287,423 recorded operations, 90,782,687 writes by the crowd,
426 faults, 307 changes of primary, no wrong reply, and one failed run. The crowd never got the 300,000 a second
that it asked for; its best median second, with faults, was 131,000.

**The failure** was seed 131, with `--memory 3GiB --crowd "--rate 250000 --max-delay-ms 1000"`. `damaged-disk` deleted
the engine's `MANIFEST`. RocksDB calls that an I/O error and not corruption, and only corruption counted as damage, so
the node exited at each of some 1,600 starts. Load had nothing to do with it: deleting that file on an idle node does the
same, and did so before the rewrite too. The fault picks up to three files of dozens, and had evidently never deleted
this one. A shortened `MANIFEST`, and a deleted `CURRENT` or `OPTIONS`, did not keep a node from starting.

## After the last fix

`904b5f9` looks for a lost `MANIFEST` or `CURRENT` before RocksDB opens the folder, and calls it damage, so the node takes a new
copy. Somebody who wrote neither the store nor the checker repeated the check on it.

**Totals:** 19 runs, 13,796,490 recorded operations, 78,384,729 writes by the crowd, 266 faults, 169 changes of primary,
no wrong reply, and one failed run.

Seed 131 damaged other files this time, and only one random fault in 69 deleted a `MANIFEST`. So each kind of file was also
damaged on purpose, in four ways, and all 28 cases ended identical. `health.json` did not exist in those clusters, and was not tried.
The first attempt at this was void: the script gave its clusters overlapping ports, and most never started. Only the ports were changed.

**The failure** was seed 304, on five machines, with `--memory 48MiB --replay serial` and a crowd of 15,000 writes a second.
One backup was frozen and cut off early on, and then lost power six times with all the others. Its log kept up, but its checkpoints
advanced by only 9,000 to 12,000 records a second, while the log grew by about 17,000. It was still `-LOADING` 60 s after the load's
time was up, and identical soon after. The same machine, options and load were then tried, to find the cause:

| the backup | its replay, records a second | `abreast status` said |
| --- | --- | --- |
| in the failed run | about 11,000 | not asked |
| frozen for 8 s | about 80,000, and caught up within 6 s | |
| 190,000 behind, and then a power loss | about 80,000, and caught up within 6 s | waiting for its checkpoints |
| with its disk capped at 400 operations a second | about 7,000, falling behind, while its log kept up | waiting for its checkpoints |

A backup takes every checkpoint that the log marks, however far behind it is. With 48 MiB that is one for each 2 MiB of log, or about five
a second here, of eight files each. So a slow disk limits replay long before it limits the log. **That the machine was slow during the run is
inferred.** It was the last of the four to start five times in six, and just afterwards its host was taking 20% of its processor time, against 3%
in the trials above. But with 17% taken, and the crowd's writes alone, it caught up within 4 s.
Its disk was not measured during the run, so a fault in the store is not ruled out. Wrong guess: that replay is slow
after a power loss, when nothing is cached.

The run stands as failed.

## Catching up on a slow disk

**The cause is confirmed** for a capped disk; that the failed run's disk was slow is still inferred. A checkpoint costs 44 syncs whatever its size: one for each
file, four for the flag, and four for each file that RocksDB takes, by a reading of its code. Writing fewer sets of files, with no other change, cured it.

| option | why not, or why |
| --- | --- |
| take the waiting checkpoints as one, with one digest | the other nodes digest other spans, so a node that always lags is never compared; not tried |
| have RocksDB take the eight files at once, on eight threads | built: the disk made as many flushes, 62 a second against 64, and checkpoints trailed as far; dropped |
| one file, or RocksDB's own log, for a small checkpoint | a second way into the engine, with its own crash argument; not tried |
| **copy and digest each by itself, but write one set of files** | chosen: the digests are the same as before, so there is nothing new to compare |

A set takes what is waiting, up to 16 MiB of log, and ends at a point that is verified. Larger checkpoints gain nothing from company, and would free their memory later.
Four waiting checkpoints would have bounded the gain at about twice, so up to 16 may now wait, while they cover under 32 MiB of log. That is within the 64 MiB by which any
budget may be overrun. The first version took the newest too, and `a_queue` in the store's tests then kept 13 MB: a set's deletions are dropped only by the next.

Five virtual machines with a slow network, `--memory 48MiB --replay serial`, 15,000 writes a second, and one backup's disk capped:

| operations a second | build | its replay, records a second | its lag | its peak memory, MB |
| --- | --- | --- | --- | --- |
| 400 | before | 7,400 | 30 s after 40 s, and growing | 119 |
| 400 | after | keeps up | 41 to 115 ms | 121 |
| 200 | before | 4,900 | 22 s after 30 s, and growing | 117 |
| 200 | after, twice | keeps up | 30 to 232 ms | 129; 127 |

Lag was sampled every 10 s. At 200, the load's `MAX-DELAY` of 1 s had about 0.5% of reads refused; that these were the capped node's cold reads is inferred.
In the run at 400, 1.3% of writes were refused, with the slowest at that limit. The cause was not found, and it did not happen in the later runs.

The author of the fix then ran the check once on the same machines, with seed 304's workload, that crowd and the cap of 400. The capped backup was frozen for 12 s and lost power
four times, and the other three lost it together. It passed, and that backup was within 120 ms in every sample. Those are not the failed run's faults, and it was not an independent check.

The runs before the fix also showed the backup's digests as `unknown`: it was more than 32 checkpoints behind, which was all that a node knew of another.
A node now remembers the last 4,096 that it has heard from each.

## A write that was not missing

Two of the 50 runs on `eb956a7` failed. **Seed 311 failed:** with 48 MiB and a disk capped at 400 operations a
second, a backup caught up about 5 s late, and it fell behind with no other fault too (312). So the cure above was not enough, and [another followed](slow-disk.md).

In seed 414 the crowd twice said that an acknowledged picture was missing on n1. It took the node whose acknowledgement it had *read* last
to hold every acknowledged write. Nothing promises that: an old primary's can be read after a new one's. But a deposed primary's stale
read would look the same, so somebody who wrote neither the store nor the generator dated the reads, from the nodes' logs and the history:

| seconds | what is on record |
| --- | --- |
| 92.622 | n0 serves as primary of epoch 19, from position 9,149,058. n1 has been frozen. |
| 92.626 | n1 stops leading, and is a backup until 94.389. |
| 92.628, 92.636 | Recorded clients get n1's acknowledgements of writes of epoch 18, which n0 has too. |
| 92.668, 92.721 | The two "missing" writes are logged in epoch 19, in batches at 9,149,188 and 9,150,445. |
| 92.720 to 92.754 | n1 answers recorded reads at 9,148,991, without either. By 92.775 it has both. |
| 92.784, 93.402 | The pictures' next edits are logged. The generator no longer asks for a version once it has begun to edit it. |

So both reads were made while n1 was a backup, and missed writes about 0.1 s old at most, where 2 s are allowed. **Inferred,** as the crowd's
operations are not recorded: that it read an acknowledgement of n1's after n0's. Its code has no other way to call n1 current then.

With `56e27df` a node was current only once it had acknowledged a write that was sent after every other node's last acknowledgement was read.
Seed 414 and 9 new seeds with its options then passed, once each, two at a time, at 14,000 to 73,000 writes in the median second. That shows little: a seed does not fix the timing, and the old rule failed only once.

### A rule that is as strict

That second rule demanded less than the first just after a failover. Both asked whether a node holds *every* write, which is too coarse:
seed 414's n1 lacked two, and still owed millions. The [third](../../crates/bench/src/load/ledger.rs) asks about each write that a read lacks.

The first rule demanded write W of node X whenever X's acknowledgement was the last to be read. The contract promises W in these cases, and no others:

| the promise | the third rule demands W if |
| --- | --- |
| 3: X never shows anything older than it has shown | X acknowledged W, or a write sent after W's acknowledgement; or X has reported a position at or beyond W's |
| 3: a read reflects a whole prefix | the read's own position, which it then asks for, is at or beyond W's |
| 4: fresh or refused | W was acknowledged over 2 s before the read was sent |
| reads on the primary are linearizable | X says `role:master`, with one epoch, just before the read and just after. `Linearizable` tells a primary in the same way. The last node to acknowledge is always asked, and so is the supposed primary |

So where the first rule's demand was promised, the third makes it, **provided that W's position is known.** The check's crowd therefore asks for every write's
(`--place-every-write`), which adds a `POSITION` to its writes and changes no random draw. "Has shown" means to the same thread of the generator, under all three rules.
The third also demands more: the first three rows hold for every backup, and the last catches a deposed primary's stale read.
[Tests](../../crates/bench/src/load/tests/failover.rs) put the three rules side by side.

A benchmark asks for one position in 32, since each costs over 20 bytes. One case is then let pass that the first rule would have caught by luck: W is under 2 s old,
and X acknowledged a later write that was sent before W's acknowledgement was read, and X has *already* stopped being primary again. Redis promises none of this. There, the first
and last rows apply without positions, and age counts for nothing.

A steady primary is asked nothing more. A backup is asked for a position when a read looks for a recent write whose position is known. The generator took 9.6, 10.4 and 8.8 µs of CPU a write,
against 10.9, 8.4 and 9.0 before (in turn, 60,000 a second, data in `/dev/shm`, a busy machine). Seed 414 passed, in one run, with 18 changes of primary and 8,826,548 of the crowd's writes.

**Wrong guess: that a read looks for one write.** As first written (`23f6bb9`, which that run used) the rule asked only about a picture's last edit, so it was
*not* as strict, although this journal said so. A reviewer showed it: an old primary acknowledges an upload, a new one an edit ten seconds later, and then the
old one's late acknowledgement is read. It may lack the edit, but it was also let off for having no picture at all. The first rule caught that.

| option | why not, or why |
| --- | --- |
| keep the receipt before each edit | two quick edits hide the upload again; not tried |
| judge the oldest write that is missing | its position may be unknown when a later one's is known; not tried |
| **each recent acknowledgement names the one that it replaced, and every missing write is judged** | chosen: the chain ends at the first that is 2 s old, which is owed anyway, so nothing more is kept for a picture |

One thread at 100,000 writes a second took 4.6, 4.4 and 5.1 µs of CPU a write, against 4.3, 4.5 and 4.9 before, and 385 to 391 MiB against 377 to 381
(in turn, 4 s each, data in `/dev/shm`, a busy machine). None of those six runs had a wrong answer. They had no faults.

The reviewer found two more things. No test went through a lane, which could have asked for nothing and passed; [these](../../crates/bench/src/load/lane/tests.rs) now do, and
each of 13 planted mistakes failed a test. And on Redis the last node to acknowledge owed whatever was 2 s old, which could blame a demoted node that lagged.
That demand is gone. Abreast's nodes owe those writes anyway.

**Unexplained.** The generator's own tests then failed once, and which one was not kept. The 37 that need no server passed 200 times in 200. The five against Redis
passed 25 in 25, but with ten copies on two cores they failed 2 in 90. In one, tests had evidently drawn the same port. In the other, `the_load_follows_a_failover`
got 121 wrong answers. In the five that it printed, a Redis lacked an early like or picture that it had acknowledged, or had acknowledged a later write than.
`23f6bb9` demands those too. Another test's `FLUSHALL` on a shared port is a guess, and fits badly, as no write seems to have been wrong.
A test now checks that the server on its port is the process that it started, and nothing else was changed. Under the same crowding 90 of 90 then passed, which is too few to prove the guess.

## Tests that were changed after failing

A test may be replaced only by one as strict. Somebody who wrote none of these changes read each.

| change | verdict | done about it |
| --- | --- | --- |
| A key is late only when a command meets it (4) | **Right, but less strict.** The old rule asked for what is not promised: in the three of the seven cases that its report prints, no command touched the late key. But it noticed a stalled log through any read, the new one needs a read of that very key, and neither fix in the store had a test. | `no_node_shows_a_key_that_expired_while_nothing_committed` stages the stall every time, for a primary and a backup. It fails with either fix taken out. |
| Deadlines by the time of day (5) | As strict. The margins are the same, 250 ms and 3 s, and every other promise still goes by the monotonic clock. The histories that were judged again had the jump put in by hand, so they show less than a new run. | A later review found it less strict after all: see [B16](../bugs/016-paused-machine.md). |
| The proxy asks the kernel who is calling (1) | **A little less strict.** It asks once, on accepting, so a node that called before its process id was noted got a link that no cut held. | The lookup now waits for a node that is being started. |
| An address for each node (2) | As strict. A node that exits no longer ends the run, but still fails it. | |
| Switching over before a rebuild of the primary (3) | As strict for the promises, but nothing checked the refusal any more. | `a_sound_primary_is_not_rebuilt` does. |
| The switchover test has timeouts of 30 s | **Less strict.** A handover waits for its last writes as long as a sync may take, so one that stuck for 20 s would pass. The simulator and the contract's test kept the real timeouts, but with no real threads, or one write at a time. | It ran both ways, but with the real timeouts a stall excused any failure. [That excuse is gone](strict-tests.md). |
| The log's fuzzer aims at the used part of a file | Stricter on data, but it no longer touched the zeros far behind it. The earlier version was never committed, so only this one could be read. | The same 400 seeds also run unaimed. |
| Four tests call `wait_acquainted` first | As strict on what is promised. No assertion changed, and the wait fails if it does not end. They no longer ask that a node knows of the others at the instant that it serves, which nothing promises. | |
| `watch_notices_expiry` sleeps instead of polling | **Less strict.** Polling could now delete the key, so it had to go. But nothing showed that the key was gone, or that the sweeper had not come first, which leaves nothing to test. | It tries until it has watched a key that is both expired and not yet swept. |
| The silent coordinator hangs on a FIFO | As strict. The lock that it hung on is gone. Its last write returns only if a reader really is stuck, so an early error does not pass. | |
| The store's stress test has lulls, and a staged slow fill | Stricter. It was changed for passing with a guard removed. Its assertions and least counts are the same, and half of each second is as before. | |
| Forged handshakes carry version 2 | As strict. Only the protocol's number changed. The seed and the rounds are the same, and so is the demand that over 100 reach the proof, which the old number could not meet. | |
| The check takes `--nodes` | As strict. With four nodes every random draw has the range that it had, so each seed gives the same faults, and no limit moved. The run with seven is added. | |
| `hostile.rs` gives its receiver `Blocks` | As strict. The field is new; the frames, the seed and the assertions are not. | |
| The crowd's rule for a current node (`56e27df`) | **Right, but a little less strict.** It is sound, by promise 3 and the order of writes, and the same as before while one node acknowledges. But if a new primary's first acknowledgements are of writes sent before the old one's last was read, it is not current for about one more write's latency. The old rule's demand was true there, though it could not know that. A write that is lost for good can still be met afterwards. Neither rule catches a deposed primary's stale read, but by accident. | It was [replaced again](#a-rule-that-is-as-strict). |

## A test that failed and was not changed

`a_deposed_primary_calls_its_unconfirmed_write_uncertain` failed once on a crowded machine. With eight copies on two
cores it failed 23 times in 24. In 21 of those, the read behind the unconfirmed write got `-MASTERDOWN` for `-TRYAGAIN`.

*The cause.* The read was judged as soon as the 32 MiB write had run. If the lease had lapsed by then, it was refused
on the spot, although its reply could not leave before the write's. That broke no promise, but it was needless: had
the lease come back and the write been confirmed, the client would have got `+OK` and then a refusal. Such a read now
waits for the writes before it, and is judged then. Under the same crowding that failure came 0 times in 24.

*What is left.* Two of those 24 still failed, both with a refusal that the contract allows. In one the write itself got
`-NOREPLICAS`, as in two runs before the fix: the test needs it to arrive within one lease of the backups' pause. In the
other, the last read got `-MASTERDOWN` from the old primary, by then a backup. That it was starved of a core is inferred.

**Two digest tests were changed** (`f14dddc`). They plant faults in RocksDB's files, and could no longer open a store with eight column families. A second reader found the same
faults and the same assertions in them as before.

## A switchover that timed out

`within_the_real_timeouts` failed in two suite runs of three on a crowded machine. **It was the test's process that stalled, in a way that its bystander could not see.**

Alone, it passed 90 times of 90 with up to 15 busy processes a core. With the rest of its suite (two copies and 16 busy loops on 8 cores) it failed 2 times of 6, both times
because the request's handshake, which may take 2 s, timed out. The suite runs over a hundred nodes and 1,800 threads in one process. Dozens of those were waiting for the lock on
its address space (`ps -L -o wchan`), and starting a thread, as each call does, took up to 11 s. The bystander only sleeps and syncs, and was held up for 0.1 s at most in the runs that passed.
That the first failures had this cause is inferred: their output was not kept.

| option | result |
| --- | --- |
| The shipped allocator in the tests, since we suspected the system's | Wrong guess: 2 failures of 2, and threads started later still. |
| A bystander that also starts threads | Not tried: it would excuse more. |
| The test starts itself again as a child | 6 passes of 6 under the same crowding, and no thread of the child took 250 ms to start. But another test found its port taken, we infer by the child's copy of a socket. |
| **A test program of its own** | Chosen. The story, its timeouts and the excuse ([since removed](strict-tests.md)) were unchanged. The other stories no longer run beside it. |

Two things are left. Other stories fail under that crowding too, such as `members_come_and_go` when a stall causes an election. And the bystander overwrites a byte, so it
may miss a disk that is slow only to sync new files: with up to 0.9 s added to each of those, the test failed 3 times of 4, unexcused.

## A second review

A second independent reviewer found the rule of `074ddc7` sound, and as strict for what one lane can prove, but for one flaw: all the reads that emptied a socket shared one time, so a
stalled generator could backdate an acknowledgement and blame a correct backup. Each read now has its own time, which is never before its bytes came. Nine planted mistakes had passed the tests; each now fails a new one.

The reviewer also checked `e31c46d`'s move of the switchover stories: they are byte-identical and catch the same mutations, and both layouts miss a handover of 3 s. They caught a primary that
hands over without waiting for its uncommitted writes in 1 run of 13. The added `with_a_write_that_no_backup_has_yet` holds a write on slow links, and caught that in 10 of 10.

## A crowd that never began

Seed 761 failed with "only 0 of a thread's 160 connections opened". The first fault had killed a node while the generator was connecting. It opened each connection once and waited ten seconds for all,
and a kill of every node closed the rest meanwhile (inferred, and then reproduced with single kills). Making the checker wait longer would have changed the test's timing. So the generator
now opens again what breaks (`48d65fa`). Somebody else checked that, and ran the seed once more: [it passed](../measurements/earlier-checks.md#version-01).

## The new engine

**The faults aim at what can be seen of the engine from outside, and each prints whether it hit.** `during-ingestion` waited for a flag that no longer exists, so it would have passed while testing nothing.
The deck now has 30 faults, so a seed without `--faults` deals other ones than it did. The seeds and limits of `make test` are unchanged. `docs/reference/contract.md` has the results.

| fault | aims at | in 389 runs |
| --- | --- | --- |
| `during-checkpoint` | a new run, as it did a new table | saw one 508 times, and never waited in vain |
| `during-commit`, for `during-ingestion` | `manifest.new`. That lasted 2 to 17 ms, so the node is killed again until the draft is left behind | left it behind 500 times of 506; the other 6 saw no checkpoint in 10 s |
| `during-compaction` | a busy thread named `compact`, since its output looks like a checkpoint's; then the deletion of a run | saw the thread 490 times of 490, and a deletion 477 times |
| `damaged-metadata` | any file but a run. With about 300 runs in a store, `damaged-disk` seldom meets the manifest | 353 times |
| `wrong-clock` | one node's time of day, from 1 s to 400 days either way, through a preloaded `clock_gettime` | 493 times |

A damaged node may log errors, and a second kind of damage would have excused more nodes. So its errors now count until it is first damaged, where none counted before.
Some runs have the kills and no damage at all. A run that was deleted by hand did give an error at the next start, so a kill that lost one would not be hidden by the rebuild.

**What went wrong, none of it a broken promise.** A second reader found the new faults, the fuzzer's repair and the excusing of errors as strict as before, with two gaps: `wrong-clock` does not kill every node when the clock is behind, and a fault that waits in vain for its moment still passes. Nobody else has read the repair of the start script.

1. *libfaketime.* The first `wrong-clock` preloaded it, and that run failed: the node crashed before `main`, in `mi_free`, called by `dlsym` from the library's constructor. `abreast --version` does the same.
   A few lines of C replace it. `status` showed the skews that they were given, and the same seed passed.
2. *Seed 2001,* on five machines. The script that started a node did nothing if its process still existed, and a killed one stayed a zombie for over a second. So starts were skipped, one of them the last of n2,
   whose log has neither a start nor an exit. Without that test, the same seed and plan passed on a later build, with one of 34 faults drawn for another node.
3. *The fuzzer ran out of memory,* twice, at 31 GiB. It sized a request by its first member, which may be empty when the others have megabytes. Both rounds pass now that it counts the longer.

**The fuzzer's hour was therefore in three parts,** on seed 20270105: 16 minutes on `d0446c7`, and 5 and 40 on `65e0b0f`. Other seeds ran for 31 minutes on those and an earlier build, and for 17 on `733e2a3`. No round failed.

Tried once by hand, on `65e0b0f`: a backup of 1.2 GiB under load was whole, and was refused with two bytes changed. After `FLUSHALL` a store of 1.3 GiB was empty within a minute.

## The pool and large keys

**The new layouts are checked by the same model, behind `--large`, and scans by a client of their own.** The workload kept its strings short, asked for no ranks and never scanned, so
most of what was new was out of its reach. Without the option, a seed gives what it gave. A scan spans many positions, so the model cannot judge it; Redis's rule for scans can.
Whoever ran this round wrote none of the store and did not read it. `docs/reference/contract.md` has the totals.

| promised | checked by | seen on `35a28b1` |
| --- | --- | --- |
| The contract's five promises | the checker and the crowd | no wrong reply |
| A crash leaves the old checkpoint or the new; extents are reused only after a durable manifest | kills at a new run, a commit, a compaction and a freed run; real power loss | 66, 70, 60 and 60 such kills; no loss |
| A transfer from the pool is whole, and ends under load | the faults that rebuild; power loss during a copy over a slow link | identical afterwards |
| Misses give right answers, cached or not | stores of several times the memory, and old albums read throughout | no wrong reply |
| Long strings, ranks, counts and the middles of lists give Redis's replies | `--large`, in 40 runs | no wrong reply |
| A cursor is good on any node, for ever | `--large` | 11,510 scans, none wrong |
| An archive is one prefix, with all that was acknowledged before it | a script, under load and kills | 54 were whole; 9 were restored, and right, also after more writes and a kill of every node |
| After `FLUSHALL` no store or new archive has the old data | a script that looks for random values in the files | none left, in 3 runs |
| Expired keys are deleted within about a second; an idle log is silent | a script: 20,000 keys among 180,000, across a failover | passed 3 times; about 0.2 s |
| A deadline is kept or refused, whatever one clock says | `wrong-clock`; a script for the table in `operations.md`, without the rows on drift and on a step back of under a minute | passed, once the table was corrected |
| Writes slow smoothly to the pace of most backups, which go on serving | disks capped on five machines, on the two earlier builds only | one slow backup fell behind alone; **not so with three** |

The scripts are not kept. Threads' placement was left to the kernel, so there was nothing to check.

### Keys that expired early

Seed 10502 failed `OnePrefix` during a `storm`, with every clock right. A key that was set to live 1,904 ms was gone after at most 1,351, at the first record of the next primary.
Random kills and freezes of idle clusters did not repeat it, nor did ten more runs of storms. So the failed run's own sequence was staged, with a client that compared `PEXPIRETIME` with the true time:

1. Kill the primary. Once another leads, restart the other three within a second.
2. Isolate one of the three, and kill the new primary 0.3 s later.
3. Heal after 0.9 s. If the isolated node is elected, kill it 1.4 s later.

That node's clock was behind by about the time from the second kill to the healing, 0.9 to 1.1 s. It accepted deadlines, and the next primary stepped forward by what was left. That happened in 6 plays of 216 before
`81e00ba`, always under the crowd's full load, and in none of 153 after. On the same machines and the same three seeds, 2 short runs of 12 failed before, and none of 51 after.
The staged sequence is not among the checker's faults, and seed 10502 itself was not run again.

### The other failures

- *A panic, seed 11200.* A node that had found a damaged block was starting itself again when another thread failed to spawn one, with `EAGAIN`. It was met once, so the later runs say little about the fix.
- *The last `verify` timed out,* in four runs with `--large` and a crowd of many keys. The count of keys had just freed a string for each. During such a `verify` the idle checker used 0.72 s of CPU, and 0.01 s with glibc's
  fastbins off, so we infer that the proxy's next thread was left to merge them. The count now keeps hashes, and no limit changed. Those options failed 4 times in 6 before, and never in 7 on `35a28b1`.
  Wrong guess: that a forwarded `verify` has a time limit. One of 28 s passed.
- *The crowd exited at its start,* in four runs with `--nuisance slow-command`, because the first fault came while it was filling its set. The generator is not mended. Later runs had `--burst 3` instead, so no slow command ran on `35a28b1`.
- *Seed 5006.* The primary's virtual machine vanished during the last count of keys. The host reports the same for a machine that it takes back and one that runs out of memory. The other nodes had peaked at 0.3 GiB of 16,
  the same plan then passed, and in a like run the primary peaked at 0.4 GiB. A fresh machine was rebuilt in 11 s, and identical. Three machines that hosted whole runs vanished too, and the runs not yet fetched from them are not counted.
- *The clock's table.* It said that two nodes which start in disagreement refuse all deadlines. After an outage of under 2 s they accept a time to live, which lasted within 5% in each trial. The table was corrected,
  and the script now asks for the refusal after an outage of 4 s.

### Saturated disks

With all three backups' disks capped at 3 MiB a second, 30 seconds of 53 had no acknowledgement, the longest gap was 12.2 s, and the two better backups took turns being up to 6 s behind. No answer was wrong,
and the rate came back within seconds of lifting the caps. The build that still had two throttles for slow disks did the same: 27 seconds, and 13.7 s.

## The rules of the checks of zones and of the feed

### Zones and queues

`tests/promises/zone_check.py` runs clusters of 4, 5 and 6 nodes in three [zones](../../docs/operate/deploying.md#zones), with one etcd member in each zone. A whole zone is destroyed with its disks, cut off, cut off and then destroyed,
shut down, or loses power. In a blackout every node loses power, and one zone comes back empty. Each node has its own ext4 file system, so a power loss drops what it has not synced.

Producers put each job in three [queues](../../docs/use/features.md#queues-and-blocking-commands), a stream and a ledger, in one block. Blocked pops and two consumer groups take them. The final ledger is the reference:

- Every acknowledged job is in it, and no read or delivery shows a job that is not.
- No job is delivered twice or out of order. Each job that nobody received needs an unanswered pop of its own.
- A group's entry is pending for the consumer that got it, exactly until it is acknowledged.
- A zone that is cut off acknowledges nothing. Another zone takes writes within 60 s while it is away; the time is reported.

With `--no-zones` the nodes are not told their zones, and the check fails.

### ONCE, the feed and restores

`tests/promises/feed_check.py` plays those faults and 15 others on a cluster whose data is about twice its memory. Writers send commands, blocks, scripts and blocking moves under [`ONCE`](../../docs/use/clients.md#uncertain-writes)
until each is answered. They also hang up at random, and repeat old numbers. Consumers take their positions in [the feed](../../docs/use/features.md#the-change-feed) from node to node, and [a follower](../../docs/operate/archives.md#restoring-to-a-point-in-time) saves the log.

Each write makes a key that is named after it, so the feed gives the order of all writes. A model runs them in that order:

- Each write is in exactly one record, and every repeat gets the first reply. Every reply and every read is the model's at its position.
- Every reply of `CHANGES`, from any node, is exactly its stretch of one sequence. A record lists the keys that it changed, and no others.
- A key with a deadline is listed as deleted once it is due, and never before.
- After a final `FLUSHALL`, the backup is restored to the record before it, to a random position and to its end. Each restored cluster must equal the model. Restores to a time must fall between the right writes.

`--next` adds [a rolling upgrade](../../docs/operate/upgrading.md#upgrading) and its undoing. Writes must go on throughout.
