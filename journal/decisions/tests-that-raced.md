# Tests that failed now and then

The test programs with real processes, threads or clocks were run over and over on a busy machine, with their files on a disk and in memory.
These failures were races in the tests, which an idle machine can lose too. None was the system's fault, but for the first election ([B181](../bugs/181-second-member-starts-as-primary.md)). No limit or seed changed, and no workload but the pace at which one scene is set.

| test | the race | now |
| --- | --- | --- |
| all of `crates/server/tests` | they took the first node for the primary. The second won about one first election in 60, and every write was then refused | the second hands over, if it has won |
| the same | a port was let go before its node took it, and another test got it | each pair has a loopback address of its own |
| many in `crates/abreast/tests` | they make the same assumption. This was not seen to fail | `Cluster::start` makes another cluster if `n0` has lost. `init_creates_a_cluster_once` still asserts that it wins |
| `up_says_which_port_is_in_use_…` | its own listener still answered after it was dropped. We infer that a child which another test was forking had it open | the listener stays, and the other nodes' ports must be silent |
| `when_the_primary_is_the_wrong_one_…` | one node verified, and another was asked to rebuild, which had yet to hear a digest and rightly refused | the same node does both. So too in the test of that refusal, which could pass for this reason |
| `the_room_for_a_checkpoint_…` | the writes' first checkpoint could end before the test held it up | it is held up before the writes. The test still fails if room is counted in packed bytes |
| `a_digest_that_nobody_could_compare_…` | a wrong backup got no copy in 60 s. We infer that it asked during the primary's audit. With that test's poll of 30 s it asks again only after 60 | the real poll, as in the tests beside it |
| `a_rebuild_ends_under_load_though_the_primary_…` | a bystander was 6,000 records behind when the disks shrank, and then needed a copy too | the disks shrink once it has caught up |
| `a_full_backup_takes_a_copy_once_…` | it wrote every 2 ms while it waited for a checkpoint and for the disk to be measured, and each write is 4 KiB that the backup owes. Beyond about 705,000 bytes no copy fits, and the failed run's log had 708,608 | it writes every 100 ms during the first wait, and not during the second |
| `a_run_that_is_cut_between_rounds_…` | the primary handed over to a bystander that was meant to be short of room. We infer that it had just saved 16 MiB of log, which counts as room until it is trimmed. A pretended disk gains nothing by trimming | it waits until the bystanders have trimmed their logs |

The cluster's stories also ran 32 at a time, so 128 nodes shared one address space. Beside other work, 8 and 10 of the 84 then failed, mostly on a timeout of 2 s. With 12 at a time
none did so, and they took half the CPU time. Now a third as many run at once as there are cores.

Two tests start a second cluster while they hold a first: `matching_a_pattern_counts_as_work_…` and `the_script_that_copies_keys_…`. With four cores or fewer a test program
has one turn, so the second waited for the first for ever. A test that has a turn now needs no other.

`under_tls_a_go_between_is_found_out_…` failed once in CI, and that blocked a landing. A handshake may take 2 s, and the caller had not got as far as its proof. The test beside it took over a minute in that run, so we infer that the process stood still.
Why it did is not known: 6,600 runs passed, most of them beside the crash tests that share it. But stopping the process for 2.5 s gives the very same failure, 20 times in 20.
The test was wrong to depend on the clock, and a timeout after the proof would even have passed it. It now demands the refusal that a go-between earns, and it and the other link tests that are not about time allow a handshake five minutes.
It passes such a stop 20 times in 20. The test of a slow link, and the replays, keep the real limits.

The scripts of `tests/bugs` were run in the same way. These races were the scripts' own.

| script | the race | now |
| --- | --- | --- |
| `join_is_missed.py … last` | it had to kill the nodes in the moment before they noted the last write in `seen.json`. If both had, the join was made, but the cluster waited for `accept-loss`, [as it should](../../docs/design/recovery.md#damaged-logs). The script took that for the bug, in 5 of about 30 runs, and always if it paused there | it puts back the notes from before the write. It still fails on the build before B219's fix |
| `search_strands_sound_store.py` | a process runs on for a moment after `SIGSTOP` is sent. So in 2 of 25 runs n1 logged the write that only n0 was to have, n0 needed no search, and there was no verdict | it waits until the node has stopped. So do others that count on that at once, or copy a stopped node's folder |
| `node_redis_watcher_meets_frozen_primary.py` | it gave no verdict if the client took over 3 s to start | it waits for the client |

96 cases that kill nodes and change their disks passed with a pause of 0.2 s before each kill, but for one that gave no verdict.

Three scripts failed with five to twelve threads waiting for each core. They have no race, but a margin of only two to four. Their limits stay, and `tests/bugs/run` now runs nothing beside them. What that gains was not measured.

| script | passed | failed |
| --- | --- | --- |
| `one_large_record_stops_all_backups.py` | the primary's `COPY` took 2 to 4.5 s, and the backups lagged by 0.8 to 1.5 s, of the 2 that they may | it took 8 to 10 s, and they lagged by 2.7 to 3.4 |
| `whole_pipelines_are_reset.py` | in 36 to 68 s | its clients gave up after their 100 s |
| `memory/many_large_sets.py` | in 11 to 29 s | in 47 and 53 s, when a few writes were held back for 3 s, and refused |

**Left as they are,** since they failed only with ten or more threads waiting for each core, or with the whole disk stalled:

- `init` gives up on a coordinator's folder after 2 s.
- A request over millions of entries can outlast the client's 60 s, in `records.rs` and `a_command_that_goes_over_the_budget_writes_nothing`.
- A record of 48 MiB can take over 60 s to cross a story's slow link, which sleeps after each 16 KiB (`a_run_that_is_compacted_away_while_it_is_sent_…`).
- Two tests in `answers.rs` need their clients to keep up, or are rightly evicted or reset.
- `an_outdated_copy_is_kept_…` failed once in about 70 runs, when its starved primary was taken to [lose packets](../bugs/143-lossy-primary-stays.md) and handed over. That became [B175](../bugs/175-pauses-blamed-on-packets.md).

**Not explained for certain.** `crashes_and_freezes` failed once, when the restarted primary and the others never read each other's reports. Its logs were not kept.
That is how [two builds with one protocol version](../bugs/174-reports-changed-under-one-version.md) behaved, and the program may have been rebuilt during that run. Its first fault has since been repeated over 1,000 times, with no failure.
