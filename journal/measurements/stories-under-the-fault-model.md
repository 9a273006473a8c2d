# The simulator's stories under the fault model

The five rules refuse some states that about 60 stories demanded, or used to set their scene. This lists every story that changed, so that a reviewer can check that each is as strict. None was deleted, and no limit was lengthened.
The files are in `crates/sim/tests/sim`, and `git diff 9608effa -- crates/sim/tests/sim` shows the edits. Machines 0, 1, 2 and 3 are a, b, c and d, and a is the primary.

The checker holds every run to every acknowledged write. So where a story ends with a whole cluster and forgives nothing, its saved writes have come back.

| in the tables | helper in `waits.rs` | what it asserts |
| --- | --- | --- |
| waits for X | `waits_for` | Nobody gets a lease for 8 s, and the status is `CoordinatorUnproven` with exactly those names. |
| asks | `confirm_recovery` | The same with `RecoveryUnconfirmed`. Then the operator confirms. |
| in vain | `confirm_in_vain` | A confirmation ends with `StillBlocked`, and nobody leads. |
| recovered from X | `recover_with` | X starts and objects, and nobody leads. After a recovery from its disk the cluster asks, and becomes whole. |

## The claim has changed

| story, and its new name | old claim | new claim | weakening |
| --- | --- | --- | --- |
| `stories::reads_and_writes_go_on_without_the_coordinator_even_as_backups_die`, now `without_the_coordinator_writes_go_on_with_three_nodes_and_reads_with_two` | Reads and writes go on with two nodes and no coordinator. | Both do with three. With two, no read is refused, no write is saved, and the status has `NoWitness`. Writes resume with the coordinator. | none, as before |
| `witnesses::with_no_witness_writes_wait_once_…`, now `with_no_witness_writes_are_refused_…` | Writes stop for 450 to 600 ms, and go on under `NoWitness`. | None is saved. `NoWitness` comes between 450 and 600 ms, and from then nothing is logged. They resume when that trouble ends. | none; now `OutwaitWitness` |
| `witnesses::a_witness_that_answers_only_now_and_then_counts_as_none`, now `…_lets_writes_through_only_then` | Writes stop waiting for a fitful witness. | In each of 20 rounds, none is saved while it is down and `NoWitness` shows, and some are in the 200 ms that it is up. | none; now `OutwaitWitness` |
| `witnesses::if_no_other_comes_the_swap_that_drops_it_is_their_witness`, now `if_no_other_comes_it_stays_and_gives_them_back` | The swap records the writes, so `DisksOld` shows, and a loss is accepted. | The backup is not dropped. The cluster is `Waiting` for c, in vain. c returns, and nothing is lost. | `DropLastWitness` |
| `witnesses::a_backup_leaves_only_once_its_writes_have_another_witness` | After two old disks the cluster goes on by itself, with d's copy. | c has left. It waits for c, and after a confirmation goes on with d's copy. | `DropLastWitness` |
| `coordinator::so_it_does_an_outage_of_any_length_…`, now `after_a_long_outage_it_waits_for_both_or_for_an_operator` | With d gone, a failover follows each of three long outages within 4 s. | It waits for a and d. Writes resume within 4 s of their return, or of a confirmation. | `DoubtAfterOutage`; now `GuessAfterOutage` |
| the same, as `with_no_member_gone_it_rides_out_an_outage_of_any_length` | | The old claim, for a cluster with no member gone. | `IgnoreTrustedNodes` |
| `recovery::a_power_cut_alone_needs_none`, now `a_power_cut_alone_waits_for_that_member_or_for_a_confirmation` | A restart needs no member that is long gone. | It waits for that member. Its start or a confirmation gives a primary. | none; now `SkipRollCall` |
| `rollbacks::a_new_member_and_one_that_is_long_gone_hold_up_no_restart`, now `a_restart_waits_for_a_member_that_is_long_gone_and_then_not_for_a_new_one` | As named. | It waits for c and d. c's start or a confirmation gives a primary. | none, as before |
| `rollbacks::one_that_was_waiting_for_its_data_does`, now `nor_does_one_that_was_waiting_for_its_data` | An empty newcomer counts as a check on the value. | It waits for a and c, and is whole after a confirmation. | none, as before |
| `last_copies::a_torn_write_waits_for_no_member_outside_the_sync_set`, now `the_search_for_a_torn_write_waits_…` | There is a primary after ten rounds in which c comes and goes. | After nine the only reason left is `CoordinatorUnproven` for c. After a confirmation and the tenth there is a primary. | none, as before |
| `rebuilds::a_new_log_that_has_confirmed_writes_waits_for_the_primary_to_return` | a leads once it returns. | The same. On the seeds in which b restarted too, it first waits for c, which is then started. | `GoBackUnasked` |
| `recovery::nodes_that_know_no_better_wait_for_every_member_and_then_need_no_operator`, now `…_and_then_for_a_confirmation` | `Waiting`, and whole once all have started. | The same reason, and in vain. Once all have started it asks, unless the nodes believe the value. | `IgnoreRestore` |
| `recovery::a_lost_value_is_recovered_under_running_nodes`, now `…_once_that_is_confirmed` | Whole with no further step. | So it is with the flag of `recover`. Without that it asks. | none, as before |

## The claim is the same, and the cluster asks first

Each has gained "asks" just before it must become whole. Nothing else differs, except as noted.

| story | also | weakening |
| --- | --- | --- |
| `coordinator::a_restore_that_does_not_show_and_a_lost_disk_cost_no_write` | Its first 8 s are now "waits for a and c". | `ElectWithoutWitnesses` |
| `coordinator::members_that_never_had_data_have_lost_none_when_the_value_is_recovered` | | `BlameBystanders` |
| `losses::a_node_that_is_epochs_behind_the_trimmed_logs_…` | After the same 5 s it must be asking, where it had to have a primary. | `ForgetFloors` |
| `losses::a_value_that_was_made_anew_loses_nothing_and_outlasts_one_empty_disk` | | none |
| `losses::the_loss_that_is_named_covers_an_earlier_one_that_the_value_does_not_know` | Only where the value is made anew. | `ForgetLosses` |
| `losses::the_tail_of_a_primary_that_was_cut_off_…` | | none |
| `losses::a_node_that_has_seen_a_later_value_halts_and_the_others_say_why` | It shares that helper. Its last step no longer has the nodes believe the value. | `CompareOnlyEpochs` |
| `losses::two_empty_disks_stop_a_cluster_whose_value_was_made_anew` | In vain, while the disks are empty. | `BelieveZeroFloor` |
| `losses::an_upgrade_does_not_change_the_loss_that_is_named_…` | The restart in its scene waits for d, and is confirmed. | none |
| `offers::a_member_that_turns_up_and_objects_calls_it_off` | | `IgnoreOutlook` |
| `recovery::a_recovery_from_a_stale_folder_learns_of_a_member_that_was_added_since` | In vain, while that member is away. | `IgnoreNewerCopy` |
| `recovery::only_a_primary_vouches_for_a_restored_value` | | `VouchForRestoredValue` |
| `recovery::restores_and_recoveries_among_random_faults_lose_nothing` | Only in the runs that ask, and any other question fails. The limit on accepted losses is unchanged. | none |
| `upgrades::the_old_build_stops_when_a_recovery_raises_the_level_under_it` | | none |
| `zones::a_stale_pair_does_not_elect_by_the_zones_of_a_restored_value` | | `VouchForRestoredValue` |
| `zones::zones_are_in_force_again_after_a_restore_or_a_recovery` | Not where a primary rides out the restore. | none |

## The claim is the same, and a confirmation must not end the stop

Rule 5 would stop these clusters even with their own rule weakened. So each has gained "in vain", and its reason is asserted.

| story | reason | weakening |
| --- | --- | --- |
| `coordinator::so_may_any_if_the_only_disk_that_knew_better_is_lost_too` | `DisksLost` | `ExcuseAnyBystander` |
| `coordinator::members_that_have_once_been_in_the_sync_set_may_have`, which still passed, but would have for any rule | `DisksLost` | none |
| `clones::the_folder_of_a_clone_does_not_vouch_for_itself_…` | `Unchecked`, from `accept-loss` | `VouchForOwnCopy` |
| `zones::a_recovered_value_does_not_take_two_lost_disks_for_one_zone` | `DisksLost` | `ElectByRecoveredZones` |

## The claim is the same, in another scene

Most of these saved writes with no third record. Now the coordinator witnesses those writes, and is then put back. The disks end in the same state as before. That is a third memory, so these stories ask for more than the fault model does.

| story | old scene | new scene | weakening |
| --- | --- | --- | --- |
| `last_copies::a_last_write_that_passed_for_torn_is_taken_from_behind_…`, `a_last_write_that_passes_for_torn_in_both_logs_…`, `a_hole_further_back_does_not_keep_…` | Watermarks are refused for 30 writes. | The watermark goes back by 30 writes. | `ElectBeforeSearch` |
| `last_copies::no_shorter_log_is_elected_while_the_search_fails`, `…_while_the_searcher_does_not_hear_its_node` | the same | the same | `ElectAfterFailedSearch` |
| `last_copies::status_names_the_node_that_only_the_searcher_does_not_hear`, `a_loss_can_be_accepted_while_the_search_fails` | the same | the same | none |
| `losses::a_third_disk_shows_two_old_ones_after_a_power_cut_…` | The coordinator is down. | It goes back, or is made anew. In vain. | `ForgetHoldings` |
| `losses::what_a_primary_has_called_committed_counts_against_its_disk` | The coordinator is down. | It goes back. | `IgnoreCommits` |
| `copies::two_old_copies_stop_the_cluster_though_nothing_else_knew_…` | The coordinator is down. | It goes back. | `BelieveCopy` |
| `copies::such_a_copy_is_old_once_its_node_has_run_again` | Watermarks are refused. | Clients rest over the restart, and the coordinator goes back to its end. | `BelieveStoppedCopy` |
| `recovery::the_old_floor_still_shows_two_disks_from_before_the_last_election` | Watermarks are refused. | Clients rest until the snapshot, and then write. In vain. | `ForgetOldFloor` |
| `losses::a_backup_raises_the_watermark_if_the_primary_cannot` | Two nodes go on alone, and their disks go back. | Three do. | `IgnoreWatermark` |
| `losses::two_old_disks_stop_the_cluster_though_no_other_node_saw_their_writes` | | The same scene, through a helper that takes a count. | `IgnoreWatermark` |
| `witnesses::two_last_writes_that_vanish_without_a_trace_stop_the_cluster` | | The same scene. `DisksOld` is now asserted. | `WitnessOnlyOnBackups`; now `CommitUnwitnessed` |
| `defects::a_node_whose_disk_hangs_is_waited_for_if_it_has_the_only_copy` | The coordinator is hidden from before the writes. | It is from the primary's death. | `CountAnyStuckLog` |
| `rebuilds::a_log_that_is_begun_anew_stands_for_nothing_…` | The coordinator is hidden from the primary, so that c stays in the sync set. | Swaps never land until b loses its disk. From then it is hidden. | `TrustLogBegunAnew` |
| `coordinator::a_backup_counts_again_if_the_swap_that_was_to_drop_it_was_refused` | Three members. b alone saves writes. | Four. Writes need b with no gap, and then b alone backs the lease, under `NoWitness`. | none; it fails if a refused swap clears no doubt, which was tried by hand |
| `coordinator::it_does_not_if_an_earlier_swap_may_still_drop_it` | The coordinator is full during the last writes. | It takes watermarks then, and later swaps never land. | `ForgetEarlierDoubts`, and now `CountLeaving` too |
| `coordinator::a_member_that_has_not_noted_the_later_value_still_gives_its_writes_back` | c loses its note of the value. | Its copy of the value is old too. The old scene is now `one_that_has_only_its_copy_of_that_value_objects`, and is recovered from c. | `IgnoreOutsidersLog` |
| `lasting::a_node_whose_clock_keeps_jumping_is_not_elected` | | The old scene still runs. Rule 2 alone keeps such a node from leading, so it runs again with backups that believe the value, and the weakening is tried there. | `ElectShaky` |
| `lasting::a_new_leader_that_never_gets_a_lease_is_replaced` | | the same | `KeepLapsedLeader` |
| `rebuilds::writes_go_on_while_every_backup_is_rebuilt_at_once` | A copy takes any time up to 5 s, and on one seed had become too quick to show a stop. | It is held for 0.6 s first. | `LeaveLogForCopy` |
| `rollbacks::a_running_node_takes_no_other_history_for_its_own` | a and b begin another history by themselves. | They wait for c, and a mistaken confirmation begins it. | `AdoptFork` |

## The weakening has changed

`DoubtAfterOutage`, `OverruleSigns` and `GuessAtOnce` went with the guess that they weakened.

| story | also | weakening |
| --- | --- | --- |
| `rollbacks::two_nodes_that_were_cut_off_do_not_overrule_two_lost_disks` | It waits for a and c. | `OverruleSigns`; now `GuessAfterOutage` |
| `rollbacks::nor_a_node_that_reports_a_later_epoch` | The reason is asserted, and it is recovered from c. | `OverruleSigns`; now `GuessAfterOutage` |
| `rollbacks::nor_two_lost_disks_that_they_hear_a_second_after_the_coordinator` | It waits for a and c. | `GuessAtOnce`; now `GuessAfterOutage` |
| `coordinator::so_it_does_a_stall_of_both_backups`, now `a_failover_rides_out_a_stall_of_both_backups_though_a_member_is_long_gone` | | `DoubtAfterOutage`; now `DoubtAfterStall` |

Under rule 1, `IgnoreWatermark` and `WitnessOnlyOnBackups` kept two nodes from saving any write, so they could lose none. The first now spares the leader. The second is still caught by `a_slow_third_member_holds_no_write_up`.

## The pinned seeds

Each test in `seeds.rs` searches 100,000 seeds for one that its weakening breaks, from one that once did. That seed must pass without the weakening. The promises are unchanged, and so are the 7,000 seeds with no weakening.

| weakening | before | now | caught with no other rule off by |
| --- | --- | --- | --- |
| `ElectLongest` | 51412, with no witness | the same seed, with rule 2 off too | `its_log_is_no_better_for_being_longer` |
| `CountLeaving` | 18007 | the same seed, with rule 2 off | `it_does_not_if_an_earlier_swap_may_still_drop_it` |
| `TrustAtCommitted` | 22134 | the same seed, with rule 2 off | the new story below |
| `ShrinkToOwnZone` | zoned 4846 | the same seed, with rule 2 off | `a_zone_that_is_cut_off_but_reaches_the_coordinator_…`, as `Recovers` |
| `CountAnyStuckLog` | 7055 | 7308, with no witness | `a_node_whose_disk_hangs_is_waited_for_…` |
| `PromiseFromDisk` | 60118, with no witness | forgetful 975, with no other rule off | itself |
| `TrustRestarted` | 726 | 1515 | itself |
| `ElectWithTwoMissing`, `CountOutsiders`, `ShrinkEarly`, `LeadWithoutBestLog` | 453, 5486, 5991, 64 | 502, 6503, 6747, 120 | themselves |
| `IgnoreLease`, `IgnorePause`, `VouchWithoutLease`, `LeaseFromOwnZone` | 1444, 836, 98, zoned 1067 | 1743, 960, 189, zoned 1281 | themselves |

The last three rows were found by each test's own search. For `CountAnyStuckLog` switching off rule 2 was the wrong guess: it is rule 1 that gives the stuck node's writes another copy.
Ten minutes of search found no usual seed for `PromiseFromDisk`. A short-lived rule had masked it, under which peers ignored a process whose start the value lacked.

## New stories

With its weakening, each story of `forgetting.rs` loses a saved write on 10 seeds of 10. In B711's a read may miss it first. Each of `unattended.rs` stops, since its weakening is a rule that is too wary.

| scene | story | weakening |
| --- | --- | --- |
| B84 | `forgetting::two_old_disks_lose_no_write_that_came_while_nothing_could_witness_it` | `OutwaitWitness` |
| B86 | `a_value_that_was_made_anew_asks_before_it_goes_on_with_two_old_disks` | `ElectUnconfirmed` |
| B460, a later member | `a_lone_node_adds_no_member_that_a_rollback_could_hide` | `AdmitAtOnce` |
| | `nor_does_it_while_the_other_has_only_heard_of_it` | `AdmitBeforeDisk` |
| | `a_node_that_knows_of_a_later_member_objects_however_often_others_have_started` | `CompareOnlyVersions` |
| B460, the primary's disk goes back too | `a_primarys_disk_that_goes_back_with_the_coordinator_waits_for_its_later_backup` | `SkipRollCall` |
| B460, two running nodes | `two_running_nodes_that_missed_a_rollback_wait_for_the_two_that_went_on` | `GuessAfterOutage` |
| B582 | `an_empty_member_is_no_check_on_the_value_though_that_says_it_never_had_data` | `ExcuseEmptyNewcomer` |
| B711 | `a_primary_that_was_replaced_while_it_slept_does_not_go_on_after_a_rollback` | `TakeOnOutOfTouch`, and `BelieveOldReport` |
| a snapshot from before the first election | `so_a_value_from_before_it_begins_no_second_history` | `FoundWithoutAll` |
| | `the_first_election_waits_for_every_founding_member` | none |
| a mistaken confirmation | `a_confirmation_does_not_overrule_a_member_that_has_objected` | none |
| the watermark is lost after a restore | `witnesses::it_sends_that_again_until_it_has_landed` | `RaiseWatermarkOnce` |
| two histories with the same numbers | `offers::nor_for_going_further_in_an_epoch_of_the_same_number` | `KeepByNumbers` |
| a weakening that only a seed caught | `stale_nodes::a_backup_on_an_old_disk_is_trusted_only_with_all_of_a_new_leaders_log` | `TrustAtCommitted` |
| any node or zone | `unattended::any_node_or_zone_is_lost_though_the_coordinator_is_long_in_coming_back` | `IgnoreTrustedNodes`, where the primary is lost |
| one failure after another | `one_primary_after_another_is_lost_with_its_disk_until_two_nodes_are_left` | `IgnoreTouch` |
| a power cut and a lost disk | `a_power_cut_costs_any_node_or_zone_its_disks_and_every_member_returns` | `DoubtAnyLostDisk` |
| B710 | `a_failover_comes_between_two_stalls_of_every_backup_though_a_member_is_down` | `DoubtAfterStall` |

## What they found

Two of the new stories lost a write under the first version of the rules, with nothing weakened. The rules were mended.

- **B711 was still open to a pause.** Reports that had lain unread in the replaced primary's sockets vouched for the value when it woke.
- **A recovery dropped a later member.** It ranked copies by version, which restarts had raised on the old value. So an emptied node's copy passed for newer than the one that named the added member.
