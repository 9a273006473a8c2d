# Bugs

<!-- Written by scripts/index-journal.py. -->

| bug | what went wrong | state | scripts |
| --- | --- | --- | --- |
| [B1](001-unchecked-blocks.md) | damage that no check read spread to every node | mended | [1](../../tests/bugs/digests/unchecked_block_spreads_to_all_nodes.py) |
| [B2](002-two-old-disks.md) | two old disks lost writes without a word | mended | [1](../../tests/bugs/data_loss/two_old_disks_lose_writes.py) |
| [B3](003-old-coordinator-value.md) | an older value of the same epoch was accepted | mended | [1](../../tests/bugs/data_loss/old_coordinator_value_loses_writes.py) [2](../../tests/bugs/data_loss/unaware_nodes_serve_old_value.py) |
| [B4](004-remade-value-forgets-floor.md) | the recipe for a lost coordinator turned off the detection of empty disks | mended | [1](../../tests/bugs/data_loss/remade_value_forgets_floor.py) |
| [B5](005-store-damage-discards-log.md) | damage in the store also discarded a sound log | mended | [1](../../tests/bugs/data_loss/store_damage_discards_good_log.py) |
| [B6](006-damage-behind-checkpoint.md) | damage behind the checkpoint cost the whole log | mended | [1](../../tests/bugs/log_repair/damage_behind_checkpoint_costs_whole_log.py) |
| [B7](007-long-absent-node.md) | a node that had missed 64 epochs set the last copy aside | mended | [1](../../tests/bugs/data_loss/long_absent_node_discards_last_copy.py) [2](../../tests/bugs/data_loss/last_sound_node_discards_its_copy.py) |
| [B8](008-wrong-dir.md) | a wrong `--dir` deleted somebody else's files | mended | [1](../../tests/bugs/data_loss/wrong_dir_deletes_scratch.py) |
| [B9](009-archive-lacks-a-write.md) | an archive lacked a write that was acknowledged before it began | mended | [1](../../tests/bugs/data_loss/backup_lacks_acknowledged_write.py) |
| [B10](010-accept-loss-names-wrong-position.md) | `accept-loss` named a position before which writes were lost | mended | [1](../../tests/bugs/data_loss/accept_loss_names_wrong_position.py) |
| [B11](011-forced-election-too-soon.md) | `accept-loss` gave up writes that running nodes held | mended |  |
| [B12](012-unrestorable-archive.md) | `check-backup` passed archives that `restore` refused | mended | [1](../../tests/bugs/data_loss/check_backup_passes_unrestorable.py) |
| [B13](013-python-retried-block.md) | a Python block that was executed again wrote nothing | mended | [1](../../tests/bugs/clients/python_retried_block_is_empty.py) |
| [B14](014-watch-of-expired-key.md) | `WATCH` of an expired key missed later writes | mended | [1](../../tests/bugs/requests/watch_misses_writes_to_expired_key.py) |
| [B15](015-lock-ends-early.md) | one wrong clock ended a lock early at a failover | mended | [1](../../tests/bugs/clock/lock_ends_early_at_failover.py) |
| [B16](016-paused-machine.md) | a paused machine served stale reads | mended | [1](../../tests/bugs/clock/paused_machine_serves_stale_reads.py) |
| [B17](017-python-on-primary.md) | `on_primary=True` read from a backup | mended | [1](../../tests/bugs/clients/python_on_primary_reads_a_backup.py) |
| [B18](018-wait-counts.md) | `WAIT` and `WAITAOF` answered 1 at once | mended | [1](../../tests/bugs/requests/wait_answers_one_at_once.py) |
| [B19](019-wrong-cached-value.md) | a wrong value in the cache passed `verify` and the scrub | mended | [1](../../tests/bugs/digests/wrong_cached_value_passes_verify.py) |
| [B20](020-restart-forgets-digest.md) | a restart forgot a digest that had not been compared | mended | [1](../../tests/bugs/digests/restart_forgets_differing_digest.py) |
| [B21](021-wrong-primary-stops-right-backups.md) | a wrong primary stopped the right backups | mended | [1](../../tests/bugs/digests/wrong_primary_stops_right_backups.py) [2](../../tests/bugs/digests/wrong_primary_serves_during_audit.py) |
| [B22](022-condemned-node-returns.md) | a wrong node that was down during `trust` came back and served | mended | [1](../../tests/bugs/digests/condemned_node_returns_and_serves.py) |
| [B23](023-right-backup-stays-suspect.md) | a right backup stayed suspect after it had won the vote | mended | [1](../../tests/bugs/digests/right_backup_stays_suspect.py) |
| [B24](024-checkpoints-out-of-order.md) | a new primary could queue checkpoints out of order | mended |  |
| [B25](025-old-messages.md) | `SUBSCRIBE` delivered old messages | mended | [1](../../tests/bugs/clients/subscriber_gets_old_failover.py) |
| [B26](026-differences-from-redis.md) | small differences from Redis 7.0 | mended | [1](../../tests/bugs/requests/unlisted_differences.py) |
| [B27](027-hot-member-replay.md) | one busy member made replay quadratic | mended | [1](../../tests/bugs/replay/backup_never_catches_up_on_hot_field.py) [2](../../tests/bugs/replay/restart_takes_minutes_on_hot_field.py) [3](../../tests/bugs/replay/failover_takes_a_minute_on_hot_field.py) [4](../../tests/bugs/replay/backup_crawls_on_hot_field_in_small_batches.py) |
| [B28](028-recreated-key-replay.md) | a key that was deleted and made again made replay quadratic | mended | [1](../../tests/bugs/replay/backup_never_catches_up_on_recreated_key.py) [2](../../tests/bugs/replay/restart_takes_minutes_on_recreated_key.py) |
| [B29](029-one-large-record.md) | one large record made every backup refuse reads | mended | [1](../../tests/bugs/replay/one_large_record_stops_all_backups.py) |
| [B30](030-flushall-backlog.md) | a backlog of FLUSHALLs outgrew a backup's memory | mended | [1](../../tests/bugs/memory/flushall_backlog_outgrows_memory.py) |
| [B31](031-laggard-elected.md) | a backup that is far behind is elected | mended | [1](../../tests/bugs/failover/lagging_node_elected.py) |
| [B32](032-leader-that-cannot-call.md) | a leader that cannot open connections keeps its role | mended | [1](../../tests/bugs/failover/leader_that_cannot_call_stays.py) [2](../../tests/bugs/failover/primary_that_cannot_ship_stays.py) [3](../../tests/bugs/failover/only_copy_cannot_call.py) |
| [B33](033-hung-store.md) | a primary whose store hangs refuses writes for ever | mended | [1](../../tests/bugs/failover/stuck_primary_never_gives_way.py) [2](../../tests/bugs/failover/sick_primary_keeps_its_role.py) [3](../../tests/bugs/failover/primary_with_failing_store_stays.py) |
| [B34](034-fitful-disk.md) | a primary whose syncs hang most of the time stays | mended | [1](../../tests/bugs/failover/sick_primary_keeps_its_role.py) |
| [B35](035-stuck-without-coordinator.md) | a stuck primary that cannot reach the coordinator stays | mended | [1](../../tests/bugs/failover/stuck_primary_without_coordinator_stays.py) |
| [B36](036-disks-slow-down.md) | writes stop when all disks become slow at once | mended | [1](../../tests/bugs/failover/disks_slow_down_and_writes_stop.py) |
| [B37](037-trust-stops-the-cluster.md) | `abreast trust PRIMARY` stopped all writes and reads | mended | [1](../../tests/bugs/digests/trust_stops_the_cluster.py) |
| [B38](038-rebuild-without-room.md) | a rebuild with no room stopped writes | mended | [1](../../tests/bugs/disk_space/rebuild_without_room_stops_writes.py) |
| [B39](039-failed-elections-fill-etcd.md) | elections that fail fill etcd | mended | [1](../../tests/bugs/failover/failed_elections_fill_etcd.py) |
| [B40](040-full-etcd-switchover.md) | with etcd full, a switchover takes the cluster down | mended | [1](../../tests/bugs/failover/full_etcd_stops_writes.py) |
| [B41](041-cut-off-pair-misdirects-clients.md) | two backups that were cut off sent clients to an old primary | mended | [1](../../tests/bugs/clients/cut_off_pair_misdirects_clients.py) |
| [B42](042-reads-during-promotion.md) | a backup refused reads as it was promoted | mended | [1](../../tests/bugs/failover/promoted_backup_refuses_reads.py) |
| [B43](043-lone-primary-fills-its-disk.md) | a primary with no backup filled its own disk | mended | [1](../../tests/bugs/disk_space/lone_primary_fills_its_disk.py) |
| [B44](044-checkpoint-outgrows-disk.md) | a checkpoint outgrew the disk, and `FLUSHALL` waited behind it | mended | [1](../../tests/bugs/disk_space/checkpoint_outgrows_full_disk.py) |
| [B45](045-deletions-use-up-reserve.md) | deletions used up the reserve | mended | [1](../../tests/bugs/disk_space/deletions_use_up_reserve.py) |
| [B46](046-unfit-merge-ends-checkpoints.md) | one merge that did not fit ended all checkpoints | mended | [1](../../tests/bugs/disk_space/flushall_stalls_behind_unfit_merge.py) |
| [B47](047-merge-outgrows-inputs.md) | a merge wrote several times what it read | mended | [1](../../tests/bugs/disk_space/merge_outgrows_its_inputs.py) |
| [B48](048-full-backup-stays-out.md) | a backup whose disk was full stayed out, even after `FLUSHALL` | **open** | [1](../../tests/bugs/disk_space/full_backup_never_sees_deletions.py) |
| [B49](049-abandoned-copy.md) | half a copy from a primary that hung blocked the next | mended | [1](../../tests/bugs/disk_space/abandoned_copy_blocks_the_next.py) |
| [B50](050-rotten-index.md) | a rotten index on the primary blocked every rebuild | mended | [1](../../tests/bugs/digests/rotten_index_blocks_every_rebuild.py) |
| [B51](051-unreadable-sector.md) | an unreadable sector gave a crash loop | mended | [1](../../tests/bugs/digests/unreadable_sector_crash_loop.py) [2](../../tests/bugs/digests/shared_storage_fails_one_block.py) [3](../../tests/bugs/log_repair/shared_storage_fails_one_log_block.py) |
| [B52](052-reads-fill-memory.md) | reads took a node far past its memory | mended | [1](../../tests/bugs/memory/draining_cold_queue_fills_memory.py) [2](../../tests/bugs/memory/reads_pin_memory_without_bound.py) |
| [B53](053-reads-stop-writes.md) | clients that only read made the primary refuse every write | mended | [1](../../tests/bugs/memory/reads_stop_all_writes.py) [2](../../tests/bugs/memory/small_backup_outgrows_memory.py) |
| [B54](054-huge-sorted-members.md) | huge members of a sorted set kept nodes from starting | mended | [1](../../tests/bugs/memory/large_sorted_members_kill_every_node.py) [2](../../tests/bugs/memory/large_sorted_members_outgrow_memory.py) |
| [B55](055-writers-outrun-the-controller.md) | two writers took a node a fifth past its bound | mended | [1](../../tests/bugs/memory/resident_memory_passes_its_bound.py) |
| [B56](056-idle-connection-keeps-old-store.md) | an idle connection kept the cache of a store that had been replaced | mended | [1](../../tests/bugs/memory/idle_client_pins_old_store.py) |
| [B57](057-allocator-runs-out-of-arenas.md) | the allocator ran out of arenas | mended | [1](../../tests/bugs/memory/allocator_runs_out_of_arenas.py) |
| [B58](058-long-arguments-outside-budget.md) | long bounds and options took memory outside the budget | mended | [1](../../tests/bugs/memory/long_lex_bounds_memory.py) [2](../../tests/bugs/memory/expire_option_memory.py) |
| [B59](059-strangers-exhaust-memory.md) | strangers can exhaust a node's memory | mended | [1](../../tests/bugs/memory/strangers_exhaust_memory.py) [2](../../tests/bugs/memory/strangers_on_every_port.py) |
| [B60](060-peer-flood-delays-failover.md) | a flood on the peer port delays a failover | mended | [1](../../tests/bugs/failover/peer_flood_blocks_failover.py) |
| [B61](061-idle-callers-fail-health-checks.md) | idle callers make health checks time out | mended | [1](../../tests/bugs/requests/idle_callers_fail_health_checks.py) [2](../../tests/bugs/memory/strangers_on_every_port.py) |
| [B62](062-http-before-sign-in.md) | HTTP was not refused before signing in | mended | [1](../../tests/bugs/requests/browser_post_runs_commands.py) |
| [B63](063-patterns-escape-cpu-limit.md) | patterns escaped `--max-cpu-ms` | mended | [1](../../tests/bugs/requests/pattern_outlasts_cpu_limit.py) [2](../../tests/bugs/requests/config_get_escapes_cpu_limit.py) |
| [B64](064-closed-connections-keep-places.md) | closed connections kept their places | mended | [1](../../tests/bugs/requests/closed_connections_fill_max_clients.py) |
| [B65](065-reader-starves-large-writes.md) | slow reads got large writes refused | mended | [1](../../tests/bugs/memory/reader_starves_large_writes.py) |
| [B66](066-waiting-at-keeps-turn.md) | a waiting `AT` kept the turn at the reserve | mended | [1](../../tests/bugs/memory/waiting_at_blocks_large_requests.py) |
| [B67](067-budget-deadlock.md) | the budget deadlocked on pipelined large writes | mended | [1](../../tests/bugs/memory/pipelined_large_writes_deadlock.py) |
| [B68](068-whole-pipelines-reset.md) | whole pipelines were reset as idle | mended | [1](../../tests/bugs/memory/whole_pipelines_are_reset.py) |
| [B69](069-pipeline-hangs-at-switchover.md) | a whole pipeline hung at a switchover | mended | [1](../../tests/bugs/failover/pipeline_hangs_after_switchover.py) |
| [B70](070-cut-off-primary-never-answers.md) | a write on a primary with no backups was never answered | mended | [1](../../tests/bugs/failover/cut_off_primary_never_answers.py) [2](../../tests/bugs/failover/write_held_by_hung_disk.py) |
| [B71](071-sigterm-drops-answers.md) | SIGTERM dropped answers | mended | [1](../../tests/bugs/failover/sigterm_drops_answers.py) |
| [B72](072-frozen-connections.md) | a request that waits behind a slow write froze every connection | mended | [1](../../tests/bugs/requests/waiting_slow_request_freezes_node.py) |
| [B73](073-slow-lock-holder.md) | a slow request that held locks stalled unrelated reads and writes | mended | [1](../../tests/bugs/requests/slow_lock_holder_stops_all_writes.py) [2](../../tests/bugs/requests/wide_block_stalls_unrelated_reads.py) [3](../../tests/bugs/requests/slow_write_among_others.py) |
| [B74](074-expiring-keys.md) | a command over thousands of expiring keys was refused every time | mended | [1](../../tests/bugs/requests/expiring_keys_starve_large_commands.py) |
| [B75](075-record-of-small-entries.md) | a record of very many small entries was refused under 64 MiB | mended | [1](../../tests/bugs/requests/record_under_64_mib_refused.py) [2](../../tests/bugs/requests/block_under_64_mib_refused.py) |
| [B76](076-lrem-refused.md) | `LREM` of a few tiny elements was refused for ever | mended | [1](../../tests/bugs/requests/lrem_refused.py) [2](../../tests/bugs/requests/block_of_lrems_refused.py) [3](../../tests/bugs/requests/block_after_ltrim_refused.py) |
| [B77](077-backup-waits-for-ever.md) | `backup` and `verify` could wait for ever | mended | [1](../../tests/bugs/failover/backup_hangs_on_frozen_node.py) [2](../../tests/bugs/failover/backup_hangs_on_other_nodes_disk.py) [3](../../tests/bugs/failover/verify_hangs_after_failover.py) [4](../../tests/bugs/failover/long_verify_never_ends.py) |
| [B78](078-up-after-member-remove.md) | `up` failed after `member remove`, and could advertise another cluster | mended | [1](../../tests/bugs/failover/up_fails_after_member_remove.py) [2](../../tests/bugs/failover/up_advertises_other_cluster.py) |
| [B79](079-advice-for-old-data.md) | the refusal of 0.1's data advised a command that does not exist | mended | [1](../../tests/bugs/data_loss/refusal_names_missing_import.py) |
| [B80](080-damaged-label.md) | one changed byte in `node.json` discarded the store and the log | mended |  |
| [B81](081-compaction-debt-wraps.md) | the compaction debt wrapped when a transfer began | mended |  |
| [B82](082-unread-replies-hold-the-reserve.md) | a client with unread replies held up large requests, and was evicted for it | mended |  |
| [B83](083-monotonic-jump-ends-keys-early.md) | a jump of the primary's monotonic clock ended keys early | mended | [1](../../tests/bugs/clock/monotonic_jump_ends_keys_early.py) |
| [B84](084-writes-after-the-watermark.md) | two old disks lose the writes after the last watermark | **open** | [1](../../tests/bugs/data_loss/old_disks_lose_writes_after_watermark.py) [2](../../tests/bugs/data_loss/old_disks_have_a_witness.py) [3](../../tests/bugs/data_loss/remount_is_no_copy.py) [4](../../tests/bugs/data_loss/restored_coordinator_keeps_old_watermark.py) |
| [B85](085-unaware-nodes.md) | nodes that know no better serve from an old value | mended | [1](../../tests/bugs/data_loss/unaware_nodes_serve_old_value.py) [2](../../tests/bugs/data_loss/remade_value_cuts_short_history.py) [3](../../tests/bugs/data_loss/etcd_is_restored.py) |
| [B86](086-old-disks-after-remade-value.md) | two old disks go unnoticed when the value is made anew too | **open** | [1](../../tests/bugs/data_loss/old_disks_after_remade_value.py) [2](../../tests/bugs/data_loss/old_disks_have_a_witness.py) |
| [B87](087-records-behind-damage.md) | damage costs the sound records behind it | mended | [1](../../tests/bugs/log_repair/two_damaged_logs_lose_sound_records.py) [2](../../tests/bugs/log_repair/damaged_logs_are_restored.py) [3](../../tests/bugs/log_repair/restored_logs_in_hard_cases.py) [4](../../tests/bugs/log_repair/sound_records_are_not_found.py) |
| [B88](088-accept-loss-uses-fork.md) | `accept-loss` can go on with a fork's data | mended | [1](../../tests/bugs/data_loss/accept_loss_uses_fork.py) |
| [B89](089-primary-serves-during-audit.md) | a wrong primary served while the log was audited | mended | [1](../../tests/bugs/digests/wrong_primary_serves_during_audit.py) |
| [B90](090-backlog-of-huge-records.md) | a backlog of huge records outgrew a small node's memory | mended | [1](../../tests/bugs/memory/backlog_of_huge_records_outgrows_memory.py) |
| [B91](091-not-heard-after-restart.md) | a node that cannot open connections was not heard by nodes that restart | mended | [1](../../tests/bugs/failover/only_copy_cannot_call.py) |
| [B92](092-slow-write-under-locks.md) | some slow writes still ran under their locks | mended | [1](../../tests/bugs/requests/slow_write_under_locks_stalls_reads.py) [2](../../tests/bugs/requests/slow_write_among_others.py) |
| [B93](093-huge-record-stops-heartbeats.md) | sealing a huge record holds up heartbeats | mended | [1](../../tests/bugs/failover/huge_record_stops_heartbeats.py) [2](../../tests/bugs/failover/huge_record_meets_another_seal.py) |
| [B94](094-kept-logs-fill-shared-disk.md) | logs that are kept for an absent member fill a shared disk | mended | [1](../../tests/bugs/disk_space/kept_logs_fill_shared_disk.py) |
| [B95](095-reader-stays-on-old-primary.md) | a client of the master went on reading from the old primary | mended | [1](../../tests/bugs/clients/sentinel_client_stays_on_old_primary.py) |
| [B96](096-ioredis-5-ends.md) | ioredis 5 ended for good with the settings that we advised | mended | [1](../../tests/bugs/clients/ioredis_failover.py) |
| [B97](097-block-runs-without-its-watch.md) | with the settings that we advised, a block ran without its WATCH | mended | [1](../../tests/bugs/clients/ioredis_failover.py) [2](../../tests/bugs/clients/node_redis_writes_twice.py) |
| [B98](098-dense-record-on-small-backup.md) | one record of millions of entries outgrows a small backup | mended | [1](../../tests/bugs/memory/dense_record_outgrows_small_backup.py) |
| [B99](099-used-up-quota.md) | a quota that was used up was not a full disk | mended |  |
| [B100](100-flushall-behind-backlog.md) | `FLUSHALL` was refused once deletions had piled up on a full disk | mended | [1](../../tests/bugs/disk_space/full_disk_with_reserve_lost.py) [2](../../tests/bugs/disk_space/flush_with_little_room.py) |
| [B101](101-merged-again-for-nothing.md) | a short disk merged the same data after every checkpoint | mended |  |
| [B102](102-no-store-no-writes.md) | a node with no store saves no writes until its copy has arrived | mended | [1](../../tests/bugs/disk_space/node_without_store_saves_no_writes.py) |
| [B103](103-lost-reserve.md) | once the reserve is lost, deleting part of the data may give no room back | mended | [1](../../tests/bugs/disk_space/full_disk_with_reserve_lost.py) |
| [B104](104-block-of-millions.md) | a block of over six million commands is refused under 64 MiB | mended | [1](../../tests/bugs/requests/block_of_millions_refused.py) |
| [B105](105-redis-py-repeats-watched-block.md) | with the settings that we advised, redis-py applied a watched block twice | mended | [1](../../tests/bugs/clients/redis_py_transaction_applies_twice.py) |
| [B106](106-python-package-two-promises.md) | the Python package waited twice for a frozen primary, and said that a refused block had run | mended | [1](../../tests/bugs/clients/python_package_small_promises.py) |
| [B107](107-remade-value-mixes-histories.md) | the recipe for a lost etcd value mixed two histories | mended | [1](../../tests/bugs/data_loss/remade_value_mixes_histories.py) |
| [B108](108-loss-named-by-other-history.md) | `accept-loss` named a position of the wrong history | mended | [1](../../tests/bugs/data_loss/accept_loss_names_position_of_other_history.py) |
| [B109](109-slow-link-ends-lock-early.md) | a lock ended early when a slow link cleared | mended | [1](../../tests/bugs/clock/lock_ends_early_after_congestion.py) |
| [B110](110-distant-backup-shows-expired-key.md) | a backup behind a slow link showed a key 3.2 s past its deadline | mended | [1](../../tests/bugs/clock/distant_backup_shows_expired_key.py) |
| [B111](111-outvoted-primary-serves-again.md) | an outvoted primary served its wrong value again | mended | [1](../../tests/bugs/digests/wrong_primary_serves_during_audit.py) |
| [B112](112-primary-behind-slow-link.md) | a primary behind a slow link served nothing, and never gave way | mended | [1](../../tests/bugs/failover/primary_behind_slow_link_stays.py) |
| [B113](113-slower-link-refuses-deadlines.md) | a link that slows has deadlines refused for seconds | mended | [1](../../tests/bugs/clock/slower_link_refuses_deadlines.py) |
| [B114](114-clients-stay-with-cut-off-primary.md) | redis-py and node-redis never left a primary that was cut off | mended | [1](../../tests/bugs/clients/stock_clients_cut_off_primary.py) |
| [B115](115-slow-backup-blocks-elections.md) | one backup behind a slow link made every election fail, or won it | mended | [1](../../tests/bugs/failover/slow_backup_blocks_election.py) |
| [B116](116-huge-value-beside-full-cache.md) | huge values take a node with a full cache a little past its bound | mended | [1](../../tests/bugs/memory/huge_record_passes_the_bound.py) |
| [B117](117-start-with-less-memory.md) | a node that starts with far less memory holds one large checkpoint's log | mended | [1](../../tests/bugs/memory/small_backup_outgrows_memory.py) |
| [B118](118-slow-store-keeps-role.md) | a primary whose store alone is slow keeps its role | mended | [1](../../tests/bugs/failover/primary_with_failing_store_stays.py) |
| [B119](119-large-commit-holds-its-locks.md) | a write of a million keys stalls other requests while it commits | **open** | [1](../../tests/bugs/requests/large_record_holds_its_locks.py) |
| [B120](120-trust-clears-condemned-node.md) | `trust` cleared a node that had been condemned | mended | [1](../../tests/bugs/digests/trust_clears_condemned_node.py) |
| [B121](121-interrupted-restore-blocks-the-next.md) | an interrupted restore made every later one refuse | mended | [1](../../tests/bugs/data_loss/interrupted_restore_blocks_the_next.py) |
| [B122](122-half-a-trust-spreads-wrong-data.md) | a `trust` that failed halfway had a right member rebuilt from the wrong primary | mended | [1](../../tests/bugs/digests/half_a_trust_spreads_wrong_data.py) |
| [B123](123-time-records-keep-admission-shut.md) | with distant backups, one expired key stopped all writes | mended | [1](../../tests/bugs/replay/time_records_keep_admission_shut.py) |
| [B124](124-removed-node-escapes-trust.md) | a wrong member that was removed before `trust` served its value when it was added again | mended | [1](../../tests/bugs/digests/removed_node_escapes_trust.py) |
| [B125](125-hung-backup-blocks-elections.md) | a backup whose disk hung was elected, and then blocked every election | mended | [1](../../tests/bugs/failover/hung_backup_elected.py) |
| [B126](126-node-redis-watch-hangs.md) | node-redis hung for good when a failover interrupted a watched block | mended | [1](../../tests/bugs/clients/node_redis_watch_hangs.py) |
| [B127](127-redis-py-stays-on-stale-backup.md) | redis-py's `slave_for` never left a stale backup | mended | [1](../../tests/bugs/clients/redis_py_stays_on_stale_backup.py) |
| [B128](128-balancer-reads-from-old-primary.md) | HAProxy's write port read from a backup after a switchover | mended |  |
| [B129](129-late-sign-in-stays-on-old-primary.md) | a client that signed in after a failover stayed on the old primary | mended | [1](../../tests/bugs/clients/late_sign_in_stays_on_old_primary.py) |
| [B130](130-advice-fails-on-redis-py-5.md) | the advised `transaction` applied a block twice with redis-py 5 | mended | [1](../../tests/bugs/clients/redis_py_transaction_applies_twice.py) |
| [B131](131-sound-records-not-found.md) | two damaged logs can still lose records that have a sound copy (mended in part) | **open** | [1](../../tests/bugs/log_repair/sound_records_are_not_found.py) [2](../../tests/bugs/log_repair/join_is_missed.py) |
| [B132](132-upgrade-advises-loss.md) | halfway through an upgrade, `status` advised a loss, and that lost writes | mended | [1](../../tests/bugs/data_loss/rolling_change_advises_loss.py) |
| [B133](133-trust-of-doubted-node.md) | `trust` of a node in doubt cleared a suspect one too | mended | [1](../../tests/bugs/digests/trust_of_doubted_node_clears_wrong_one.py) |
| [B134](134-node-redis-one-way-cut.md) | node-redis never left an old primary that was cut off in one direction | mended | [1](../../tests/bugs/clients/stock_clients_cut_off_primary.py) |
| [B135](135-upgraded-store-escapes-trust.md) | a wrong store that `a240445` wrote last escaped `trust` | mended |  |
| [B136](136-balancer-reads-from-restarted-primary.md) | HAProxy's write port read from a primary that had been restarted | mended |  |
| [B137](137-python-block-with-watch.md) | the Python package said that none of a block had run, though it had | mended | [1](../../tests/bugs/clients/python_package_small_promises.py) |
| [B138](138-first-failover-not-announced.md) | a node that had only just met its first primary did not announce the successor | mended |  |
| [B139](139-short-history-cut.md) | the recipe cut a short history that one backup still had | mended | [1](../../tests/bugs/data_loss/remade_value_cuts_short_history.py) |
| [B140](140-loss-of-history-on-lost-disks.md) | `accept-loss` overlooked a history whose disks were lost | mended | [1](../../tests/bugs/data_loss/accept_loss_overlooks_lost_history.py) |
| [B141](141-slow-way-out-hides-jump.md) | a slower way out hid a jump of the clock | mended | [1](../../tests/bugs/clock/slow_way_out_hides_jump.py) |
| [B143](143-lossy-primary-stays.md) | a primary that loses many packets keeps its role | mended | [1](../../tests/bugs/failover/lossy_primary_stays.py) |
| [B144](144-slowed-backup-rejoins.md) | a backup whose link had just slowed rejoined the sync set, and held up the election | mended | [1](../../tests/bugs/failover/slow_backup_blocks_election.py) |
| [B145](145-trust-clears-node-with-another-fault.md) | `trust` of a stopped node cleared one that had been stopped for another fault | mended | [1](../../tests/bugs/digests/trust_clears_node_with_another_fault.py) |
| [B146](146-tls-change-advises-loss.md) | halfway through a change of TLS, `status` advised a loss, and that lost writes | mended | [1](../../tests/bugs/data_loss/rolling_tls_change_advises_loss.py) |
| [B147](147-xfs-reserve-stops-growing.md) | on XFS the reserve could not grow while it was larger than the free space | mended |  |
| [B148](148-log-crowds-out-copy.md) | the log of a node with no store can crowd out its copy | mended | [1](../../tests/bugs/disk_space/storeless_log_crowds_out_copy.py) |
| [B149](149-promoted-node-serves-write-port.md) | HAProxy's write port read from a node that was about to get its role back | mended | [1](../../tests/bugs/clients/promoted_node_serves_write_ports_readers.py) [2](../../tests/bugs/clients/named_leader_serves_masters_readers.py) |
| [B150](150-failed-search-counts-as-done.md) | a search that failed counted as done | mended | [1](../../tests/bugs/log_repair/sound_records_are_not_found.py) |
| [B151](151-own-audit-ends-the-dispute.md) | an outvoted primary served its wrong value once its own audit had ended | mended | [1](../../tests/bugs/digests/wrong_primary_serves_during_audit.py) |
| [B152](152-rebuild-of-primary-trusts-first-backup.md) | `rebuild` of the primary trusted the first stopped backup, even a wrong one | mended |  |
| [B153](153-damaged-batch-is-resent.md) | a batch that had gone bad in memory was sent for ever | mended | [1](../../tests/bugs/log_repair/damaged_batch_in_memory_is_resent.py) |
| [B154](154-copied-reserve-is-hollow.md) | after a sparse copy of a data folder, its reserve held no room | mended | [1](../../tests/bugs/disk_space/copied_reserve_is_hollow.py) |
| [B155](155-restart-forgets-the-votes.md) | an outvoted primary served its wrong value again after a restart | mended | [1](../../tests/bugs/digests/wrong_primary_serves_during_audit.py) |
| [B156](156-five-failed-searches.md) | after five failed searches the cluster went on from an older disk | mended | [1](../../tests/bugs/log_repair/sound_records_are_not_found.py) |
| [B157](157-hung-node-holds-up-search.md) | a node whose reads hang holds up a search that does not need it | mended | [1](../../tests/bugs/log_repair/sound_records_are_not_found.py) |
| [B158](158-starved-backup-keeps-out-slow-one.md) | a backup that got no log kept a slow one out of the sync set | mended | [1](../../tests/bugs/failover/starved_backup_keeps_out_slow_one.py) |
| [B159](159-trickling-backup-keeps-out-slow-one.md) | a backup whose log only trickles in keeps a slow one out of the sync set | mended | [1](../../tests/bugs/failover/trickling_backup_keeps_out_slow_one.py) |
| [B160](160-restarts-use-up-room-for-copy.md) | restarts under load use up the room kept for a copy | mended | [1](../../tests/bugs/disk_space/restarts_use_up_room_for_copy.py) |
| [B161](161-dropped-packets-look-like-a-stall.md) | a client whose packets the kernel dropped is evicted as if it had stalled | mended | [1](../../tests/bugs/memory/paused_sender_is_evicted.py) |
| [B162](162-deletions-count-on-free-room.md) | large deletions were let in against room that another program then took | mended | [1](../../tests/bugs/disk_space/deletions_count_on_free_room.py) |
| [B163](163-handover-on-one-disk.md) | a primary handed over to a backup on its own full disk | mended |  |
| [B164](164-shrunk-node-on-full-disk.md) | a node that started with far less memory on a full disk outgrew it | mended | [1](../../tests/bugs/memory/small_backup_outgrows_memory.py) |
| [B165](165-slow-link-and-late-clock.md) | a slow link and a late clock together ended a lock early | mended | [1](../../tests/bugs/clock/lock_ends_early_after_congestion.py) |
| [B166](166-haproxy-start-reads-from-backups.md) | HAProxy's write port read from backups whenever HAProxy started | mended | [1](../../tests/bugs/clients/haproxy_start_reads_from_backups.py) |
| [B167](167-block-runs-after-refused-watch.md) | a block ran although its `WATCH` had been refused | mended |  |
| [B168](168-node-redis-stops-with-silent-sentinel.md) | node-redis stopped while its first Sentinel was frozen or dead | mended | [1](../../tests/bugs/clients/node_redis_frozen_sentinel.py) [2](../../tests/bugs/clients/node_redis_frozen_handshake.py) |
| [B169](169-pops-after-lrem.md) | after one large `LREM`, every pop logged the list's whole table of runs | mended |  |
| [B170](170-session-lacks-execute-command.md) | the Python package's `session.execute_command` raised `AttributeError` | mended |  |
| [B171](171-recipe-keeps-neither-history.md) | the recipe for two histories, read plainly, kept neither | mended | [1](../../tests/bugs/data_loss/two_histories_recipe_keeps_neither.py) |
| [B172](172-trust-passes-uncompared-node.md) | `trust` took a node that was up, but had not been compared, for right | mended | [1](../../tests/bugs/digests/trust_passes_uncompared_node.py) [2](../../tests/bugs/digests/trust_clears_late_node.py) |
| [B173](173-search-skips-unheard-node.md) | a node that the searcher did not hear counted as searched | mended | [1](../../tests/bugs/log_repair/search_skips_unheard_node.py) |
| [B174](174-reports-changed-under-one-version.md) | the peers' reports changed, and the protocol's version did not | mended |  |
| [B175](175-pauses-blamed-on-packets.md) | a primary's own pauses passed for lost packets | mended | [1](../../tests/bugs/memory/pauses_blamed_on_packets.py) |
| [B176](176-balancers-file-not-retried.md) | the file that makes a restart wait for load balancers was tried only once | mended |  |
| [B177](177-compressed-block-outgrows-memory.md) | one block took a node of 256 MiB to 2 GiB | mended | [1](../../tests/bugs/memory/compressed_block_outgrows_memory.py) |
| [B178](178-one-slow-backup-and-late-clock.md) | one slow backup and a late clock ended a lock over a second early | mended | [1](../../tests/bugs/clock/one_slow_backup_and_late_clock.py) |
| [B179](179-large-write-on-disk-just-filled.md) | a large write committed on a disk that had filled since it was let in | mended | [1](../../tests/bugs/disk_space/slow_write_commits_on_full_disk.py) [2](../../tests/bugs/disk_space/large_write_meets_disk_just_filled.py) |
| [B180](180-long-keys-never-swept.md) | expired long keys could not be swept on a nearly full disk | mended |  |
| [B181](181-second-member-starts-as-primary.md) | the second member can start as primary | mended | [1](../../tests/bugs/failover/second_member_starts_as_primary.py) |
| [B182](182-torn-write-waits-for-outsider.md) | after a torn write, a member outside the sync set held up the election | mended | [1](../../tests/bugs/log_repair/torn_write_waits_for_outsider.py) |
| [B183](183-torn-search-reads-kept.md) | after a torn write, the election waited for old bad sectors in `kept/` | mended | [1](../../tests/bugs/log_repair/torn_search_reads_old_bad_sectors.py) |
| [B184](184-torn-write-on-full-disks.md) | a torn write on full disks stopped the cluster | mended | [1](../../tests/bugs/log_repair/torn_write_on_full_disks.py) |
| [B185](185-slow-source-uses-up-restorations.md) | a slow source used up a node's restorations | mended | [1](../../tests/bugs/log_repair/slow_sender_uses_up_restorations.py) |
| [B186](186-deaf-backup-counts-as-prompt.md) | a slow backup that did not hear the primary counted as prompt | mended | [1](../../tests/bugs/clock/deaf_backup_counts_as_prompt.py) |
| [B187](187-former-primary-tells-stale-clock.md) | a former primary's clock let a successor step over the hidden lag | mended | [1](../../tests/bugs/clock/former_primary_tells_stale_clock.py) |
| [B188](188-restart-forgets-hidden-lag.md) | a restart of all nodes forgets the hidden lag | mended | [1](../../tests/bugs/clock/restart_forgets_hidden_lag.py) |
| [B189](189-successor-refuses-deadlines.md) | a distant primary's successor refuses deadlines, though all clocks are right | mended | [1](../../tests/bugs/clock/successor_refuses_deadlines.py) |
| [B190](190-first-readings-count-as-prompt.md) | a starting node's first readings count as prompt, and a lock ends early | mended | [1](../../tests/bugs/clock/first_readings_count_as_prompt.py) |
| [B191](191-trust-of-rebuilt-node.md) | `trust` of a freshly rebuilt node cleared a wrong one | mended | [1](../../tests/bugs/digests/trust_of_rebuilt_node_clears_all.py) |
| [B192](192-deaf-backup-refuses-deadlines.md) | one clock that is ahead and a one-way cut refuse all deadlines | mended | [1](../../tests/bugs/clock/deaf_backup_refuses_deadlines.py) |
| [B193](193-paring-beside-damage.md) | paring turned harmless damage into a store that could not be read | mended |  |
| [B194](194-torn-search-misses-kept-copy.md) | a search for a torn write missed the copy of a node that had restored its log | mended | [1](../../tests/bugs/log_repair/hole_hides_last_group.py) |
| [B195](195-hole-hides-last-group.md) | a hole further back made a node give up its bad last group | mended | [1](../../tests/bugs/log_repair/hole_hides_last_group.py) |
| [B196](196-search-strands-sound-store.md) | a search stranded a sound store, and `accept-loss` then emptied the database | mended | [1](../../tests/bugs/log_repair/search_strands_sound_store.py) |
| [B197](197-python-on-primary-writes-twice.md) | the Python package could apply a write twice, if its name and key were one argument | mended | [1](../../tests/bugs/clients/python_on_primary_writes_twice.py) |
| [B198](198-node-redis-returns-to-old-primary.md) | node-redis went back to the old primary, and read from it | mended | [1](../../tests/bugs/clients/node_redis_returns_to_old_primary.py) |
| [B199](199-node-redis-reorders-writes.md) | node-redis swaps commands that were not awaited in turn (open) | **open** | [1](../../tests/bugs/clients/node_redis_reorders_writes.py) |
| [B200](200-paused-haproxy.md) | after a pause of HAProxy, its write port read from a backup | mended | [1](../../tests/bugs/clients/paused_haproxy_reads_from_old_primary.py) [2](../../tests/bugs/clients/haproxy_paused_while_connecting.py) |
| [B201](201-node-redis-timeout-never-fires.md) | node-redis's timeout never fired while the application went on sending | mended | [1](../../tests/bugs/clients/node_redis_timeout_never_fires.py) |
| [B202](202-third-loss-names-wrong-position.md) | a third `accept-loss` named too late a position | mended | [1](../../tests/bugs/data_loss/third_loss_names_wrong_position.py) |
| [B203](203-join-takes-first-choice.md) | a join takes the first choice that passes, and nodes diverge | mended | [1](../../tests/bugs/log_repair/wrong_join_is_accepted.py) |
| [B204](204-join-solves-for-wrong-value.md) | a join solves for a value that nobody wrote | mended | [1](../../tests/bugs/log_repair/wrong_join_is_accepted.py) |
| [B205](205-unseen-pause-ends-keys-early.md) | a pause that both clocks miss ends keys early | mended | [1](../../tests/bugs/clock/unseen_pause_ends_keys_early.py) [2](../../tests/bugs/clock/check_of_clock_outlasts_lease.py) [3](../../tests/bugs/clock/check_of_clock_holds_write_too_long.py) |
| [B206](206-headless-log-drops-new-epoch.md) | a log without its segment's header gave up the first write of a new epoch | mended | [1](../../tests/bugs/log_repair/headless_log_drops_new_epoch.py) |
| [B207](207-large-torn-write-holds-up-restart.md) | a crash during one large write holds up the restart | mended | [1](../../tests/bugs/log_repair/large_torn_write_holds_up_restart.py) |
| [B208](208-node-redis-watcher-hangs.md) | node-redis's advised watcher hung on a frozen primary | mended | [1](../../tests/bugs/clients/node_redis_watcher_meets_frozen_primary.py) |
| [B209](209-slow-link-lengthens-lock.md) | behind a slow link a time to live can last 0.5 s too long | mended | [1](../../tests/bugs/clock/slow_link_lengthens_lock.py) |
| [B210](210-doubt-lands-after-trust.md) | a node's doubt of itself landed after `trust` had named it | mended | [1](../../tests/bugs/digests/trust_stops_healthy_cluster.py) |
| [B211](211-trust-stops-healthy-cluster.md) | `trust` stopped a cluster in which no data differed | mended | [1](../../tests/bugs/digests/trust_stops_healthy_cluster.py) [2](../../tests/bugs/digests/trust_with_full_coordinator.py) [3](../../tests/bugs/digests/trust_skips_its_trial.py) |
| [B212](212-restarted-node-keeps-wrong-clock.md) | a restarted node keeps its wrong clock behind a slow link | mended | [1](../../tests/bugs/clock/restarted_node_keeps_wrong_clock.py) |
| [B213](213-slow-backup-lets-fast-clock-lead.md) | one slow backup lets a clock that is ahead pull the cluster's clock | mended | [1](../../tests/bugs/clock/slow_backup_lets_fast_clock_lead.py) [2](../../tests/bugs/clock/first_readings_count_as_prompt.py) |
| [B214](214-slow-way-out-runs-clock-ahead.md) | with right clocks, a slow way out runs the clock ahead | mended | [1](../../tests/bugs/clock/slow_way_out_runs_clock_ahead.py) |
| [B215](215-deletions-wait-for-unfit-merge.md) | deletions waited for a merge that could not fit | mended |  |
| [B216](216-fast-primary-leads.md) | a primary whose clocks run fast leads by 0.5 s | mended | [1](../../tests/bugs/clock/fast_primary_leads.py) |
| [B217](217-loss-that-the-value-does-not-know.md) | `accept-loss` named too late a position after a loss that the value did not know | mended |  |
| [B218](218-merged-loss-is-ignored.md) | merging the oldest losses could name a later position | mended |  |
| [B219](219-shortcut-loses-join.md) | copies that only seem cut short are not joined | mended | [1](../../tests/bugs/log_repair/join_is_missed.py) |
| [B220](220-bad-line-not-joined.md) | a bad data line in one log, and a bit in the other, are not joined | mended | [1](../../tests/bugs/log_repair/join_is_missed.py) |
| [B221](221-join-depends-on-first-copy.md) | a join of three copies depends on which sorts first | mended | [1](../../tests/bugs/log_repair/join_is_missed.py) |
| [B222](222-going-back-stops-writes.md) | after a node has gone back to its store, there is no primary until it has a copy | mended | [1](../../tests/bugs/log_repair/search_strands_sound_store.py) |
| [B223](223-lost-backup-refuses-deadlines.md) | with right clocks, the loss of a backup has deadlines refused for seconds | mended | [1](../../tests/bugs/clock/lost_backup_refuses_deadlines.py) |
| [B224](224-two-distant-nodes-refuse-deadlines.md) | a primary that is elected while two nodes are very late refuses all deadlines | mended | [1](../../tests/bugs/clock/two_distant_nodes_refuse_deadlines.py) |
| [B225](225-bad-line-and-bursts.md) | a bad line in one log and two bursts in the other were not joined | mended | [1](../../tests/bugs/log_repair/join_is_missed.py) |
| [B226](226-removal-leaves-one-store.md) | `member remove` could leave one sound store | mended | [1](../../tests/bugs/data_loss/member_remove_leaves_one_store.py) |
| [B227](227-accept-loss-elects-empty-node.md) | `accept-loss` could elect an empty node although another had data | mended | [1](../../tests/bugs/data_loss/accept_loss_elects_empty_node.py) |
| [B228](228-interrupted-copy-loses-deadline.md) | an interrupted copy left a key that lasted for ever | mended | [1](../../tests/bugs/clients/interrupted_copy_loses_deadline.py) |
| [B229](229-redis-rs-stays-with-cut-off-sentinel.md) | redis-rs stayed with a Sentinel that was cut off | mended | [1](../../tests/bugs/clients/redis_rs_stays_with_cut_off_sentinel.py) |
| [B230](230-ioredis-misses-failover.md) | ioredis missed a failover, and stayed with a silent primary | mended | [1](../../tests/bugs/clients/ioredis_waits_for_one_node.py) |
| [B231](231-python-threads-exhaust-pool.md) | many threads exhausted the Python package's connections | mended | [1](../../tests/bugs/clients/python_threads_exhaust_pool.py) |
| [B232](232-ioredis-waits-for-loading-node.md) | ioredis waited for a node that was loading | mended | [1](../../tests/bugs/clients/ioredis_waits_for_one_node.py) |
| [B233](233-python-undecodable-reply.md) | a reply that was no UTF-8 left a session's position behind | mended | [1](../../tests/bugs/clients/python_undecodable_reply.py) |
| [B234](234-join-lost-between-bursts.md) | B131's fourth fix lost joins that were made before | mended | [1](../../tests/bugs/log_repair/join_is_missed.py) |
| [B235](235-position-in-block-is-stale.md) | `POSITION` inside a block gave the position from before the block | mended | [1](../../tests/bugs/requests/position_in_block_is_stale.py) |
| [B236](236-sigterm-skips-handover.md) | on SIGTERM a primary gives up its handover at the first refusal | mended | [1](../../tests/bugs/failover/sigterm_skips_handover.py) |
| [B237](237-ioredis-stays-on-stale-backup.md) | ioredis never left a stale backup | mended | [1](../../tests/bugs/clients/ioredis_stays_on_stale_backup.py) |
| [B238](238-redis-py-retries-dead-sentinel.md) | redis-py 6.0 to 8.1 retried a dead Sentinel | mended | [1](../../tests/bugs/clients/redis_py_retries_dead_sentinel.py) |
| [B239](239-many-epochs-stop-elections.md) | a log of 19,000 epochs stopped all elections | mended | [1](../../tests/bugs/failover/many_epochs_stop_elections.py) |
| [B240](240-ready-flickers.md) | a backup that is catching up says that it is ready, and then refuses reads | mended | [1](../../tests/bugs/failover/ready_flickers.py) |
| [B241](241-far-more-epochs-stop-elections.md) | a log of over about 230,000 epochs stops all elections | mended | [1](../../tests/bugs/failover/many_epochs_stop_elections.py) |
| [B242](242-deadline-pipeline-crawls.md) | a pipeline that sets deadlines crawls, and an idle node refuses it | mended | [1](../../tests/bugs/clock/deadline_pipeline_crawls.py) |
| [B243](243-hang-up-loses-deadline-write.md) | a write with a deadline is dropped if its client hangs up without reading | mended | [1](../../tests/bugs/clock/hang_up_loses_tail.py) [2](../../tests/bugs/clock/hang_up_loses_deadline_write.py) |
| [B244](244-handover-to-node-without-coordinator.md) | a handover went to a backup that could not reach the coordinator | mended | [1](../../tests/bugs/failover/handover_to_node_without_coordinator.py) |
| [B245](245-accept-loss-elects-distant-holder.md) | B227's fix gave the epoch to a distant node | mended | [1](../../tests/bugs/data_loss/accept_loss_with_distant_holder.py) |
| [B246](246-successor-refuses-new-readers.md) | in a slow failover the successor refuses new connections' reads | mended | [1](../../tests/bugs/failover/successor_refuses_new_readers.py) |
| [B247](247-removal-after-remade-value.md) | after the value is made anew, a removal can still leave one sound store | mended | [1](../../tests/bugs/data_loss/removal_after_remade_value.py) |
| [B248](248-many-epochs-stop-search.md) | a log of 19,000 epochs stopped the search for damaged records | mended | [1](../../tests/bugs/failover/many_epochs_stop_search.py) |
| [B249](249-cursor-overflows-clients-integer.md) | SCAN's cursors did not fit a signed integer | mended | [1](../../tests/bugs/clients/cursor_overflows_clients_integer.py) |
| [B250](250-copy-leaves-data-behind.md) | the copy script reports success and leaves data behind | mended | [1](../../tests/bugs/clients/copy_leaves_data_behind.py) |
| [B251](251-lone-pair-refuses-deadlines.md) | two lone nodes whose clocks disagree refuse deadlines (open) | **open** | [1](../../tests/bugs/clock/lone_pair_refuses_deadlines.py) |
| [B252](252-hidden-lead-lengthens-lock.md) | a clock's lead that a slow link hides lengthens a time to live | mended | [1](../../tests/bugs/clock/hidden_lead_lengthens_lock.py) |
| [B253](253-subscription-stays-silent.md) | a subscription is accepted that can never get a message | mended | [1](../../tests/bugs/clients/subscription_stays_silent.py) |
| [B254](254-restore-of-a-short-log.md) | the restore of an etcd with a short log goes unnoticed | mended | [1](../../tests/bugs/data_loss/etcd_is_restored.py) |
| [B255](255-up-hides-why-it-waits.md) | `abreast up` does not say that the cluster is waiting for an operator | mended |  |
| [B256](256-recovery-raises-the-level.md) | a recovery leaves an old build running at a level that it cannot read | mended |  |
| [B257](257-jump-while-log-is-ahead.md) | one clock's jump ends keys early while the cluster waits for `reset-clock` | mended | [1](../../tests/bugs/clock/jump_while_log_is_ahead.py) |
| [B258](258-two-bad-headers-behind-a-hole.md) | a batch behind a long hole is not joined if both of its headers are damaged | mended |  |
| [B259](259-slow-patterns-delay-messages.md) | slow patterns delay every subscriber of a node | mended | [1](../../tests/bugs/clients/slow_patterns_delay_messages.py) |
| [B260](260-script-overruns-cpu-limit.md) | a script can overrun the CPU limit inside one instruction | mended | [1](../../tests/bugs/clients/script_overruns_cpu_limit.py) |
| [B261](261-steady-subscriber-sets-pace.md) | a subscriber that nearly keeps up delays the others without end | mended | [1](../../tests/bugs/clients/steady_subscriber_sets_pace.py) |
| [B262](262-small-backup-refuses-long-reads.md) | a small backup refuses most long reads under heavy writes | mended | [1](../../tests/bugs/replay/small_backup_refuses_long_reads.py) |
| [B263](263-tls-refusal-is-silent.md) | TLS clients beyond `--max-clients` were refused without a trace | mended | [1](../../tests/bugs/clients/tls_refusal_is_silent.py) |
| [B264](264-names-stop-failover.md) | a dead name server, a silent etcd address or a renewed certificate left no primary | mended | [1](../../tests/bugs/failover/names_stop_failover.py) |
| [B265](265-followed-flush-deletes-own-keys.md) | a followed source's `FLUSHALL` deletes keys that others wrote to the cluster | mended | [1](../../tests/bugs/data_loss/followed_flush_deletes_own_keys.py) |
| [B266](266-frequent-flushdb-is-slow.md) | an import cannot follow a source that runs `FLUSHDB` very often | mended | [1](../../tests/bugs/requests/frequent_flushdb_is_slow.py) |
| [B267](267-saved-replies-block-flushall.md) | with `ONCE` in use, a full disk refuses `FLUSHALL` | mended | [1](../../tests/bugs/disk_space/saved_replies_block_flushall.py) [2](../../tests/bugs/disk_space/full_disk_with_reserve_lost.py) |
| [B268](268-busiest-thread-taken-for-idle.md) | the busiest client thread is taken for idle, and is given more connections | mended |  |
| [B269](269-cut-over-on-dead-link.md) | a cut-over on a silent link exits with 0 without the last writes | mended | [1](../../tests/bugs/migration/cut_over_on_dead_link.py) |
| [B270](270-once-repeat-skips-select.md) | a repeated block's `SELECT` is answered OK, and selects nothing | mended | [1](../../tests/bugs/transactions/once_repeat_skips_select.py) |
| [B271](271-followed-sort-differs.md) | a followed `SORT` with ties stores other members, and the import exits with 0 | mended | [1](../../tests/bugs/migration/followed_sort_differs.py) |
| [B272](272-loading-node-loses-messages.md) | a node that is loading confirms `SUBSCRIBE`, and delivers nothing until it serves | mended | [1](../../tests/bugs/messages/loading_node_loses_messages.py) |
| [B273](273-unsubscribe-drops-messages.md) | `UNSUBSCRIBE` on a backup drops messages that had been acknowledged | mended | [1](../../tests/bugs/messages/unsubscribe_on_backup_drops_message.py) |
| [B274](274-probe-flushes-a-database.md) | the feed's check took its own probe's flush for one that nobody had sent | mended |  |
| [B275](275-script-call-overruns-cpu-limit.md) | one `redis.call` ran far past the CPU limit | mended | [1](../../tests/bugs/scripting/script_call_overruns_cpu_limit.py) |
| [B276](276-busy-cpu-taken-for-slow-disk.md) | a primary that waits for a CPU takes its disk for slow | mended | [1](../../tests/bugs/failover/busy_cpu_taken_for_slow_disk.py) |
| [B277](277-status-at-max-clients.md) | `status` said "cannot reach" of a node at `--max-clients` | mended | [1](../../tests/bugs/operations/status_at_max_clients.py) |
| [B278](278-restarted-block-changes-script-cache.md) | in a block, `EVALSHA` ran a script that only a later `EVAL` sent | mended | [1](../../tests/bugs/scripting/restarted_block_changes_script_cache.py) |
| [B279](279-python-select-leaks.md) | one session's `SELECT` sent another's writes to the wrong database | mended | [1](../../tests/bugs/clients/python_select_leaks.py) |
| [B280](280-watch-misses-swapped-in-key.md) | `EXEC` runs though its watched key was swapped in and then deleted | mended | [1](../../tests/bugs/transactions/watch_misses_swapped_in_key.py) |
| [B281](281-at-once-ignores-minimum.md) | a read-only user's `AT n … ONCE … GET` is answered below position n | mended | [1](../../tests/bugs/transactions/at_once_ignores_minimum.py) |
| [B282](282-wait-after-once-repeat.md) | after a repeated script, `WAIT` counts a backup that lacks the write | mended | [1](../../tests/bugs/transactions/wait_after_once_repeat.py) |
| [B283](283-scan-skips-keys-after-swap.md) | a `SCAN` across `SWAPDB` skips a quarter of the keys | mended | [1](../../tests/bugs/transactions/scan_skips_keys_after_swap.py) |
| [B284](284-full-disk-flush-forgets-once.md) | `FLUSHALL` on a full disk forgets numbers of `ONCE` | mended | [1](../../tests/bugs/transactions/full_disk_flush_forgets_once.py) |
| [B285](285-watch-moved-runs-unwatched.md) | after a `WATCH` that got `MOVED`, `EXEC` runs unwatched | mended | [1](../../tests/bugs/transactions/watch_moved_then_runs_unwatched.py) |
| [B286](286-unchanged-score-counts-as-write.md) | after `RENAME`, a `ZADD` that changes nothing counts as a write | mended | [1](../../tests/bugs/transactions/unchanged_score_counts_as_write.py) |
| [B287](287-info-keyspace-is-no-read.md) | `INFO keyspace` misses its connection's own writes | mended | [1](../../tests/bugs/transactions/info_keyspace_is_no_read.py) |
| [B288](288-once-repeat-logs-flush.md) | a repeat under `ONCE` is logged as a second flush | mended | [1](../../tests/bugs/transactions/once_repeat_logs_flush.py) |
| [B289](289-late-clock-forgets-once.md) | with one late clock, a retry 25 s after its write runs again | mended | [1](../../tests/bugs/clock/late_clock_forgets_once.py) |
| [B290](290-slow-script-expires-its-own-key.md) | a slow script's key ends before `TIME` says so | mended | [1](../../tests/bugs/clock/slow_script_expires_its_own_key.py) |
| [B291](291-late-clock-ages-pending-jobs.md) | with one late clock, a job that was just delivered is claimed as idle | mended | [1](../../tests/bugs/clock/late_clock_ages_pending_jobs.py) |
| [B292](292-reset-clock-strands-pending-jobs.md) | after `reset-clock`, pending jobs stay at an idle time of 0 | mended | [1](../../tests/bugs/clock/reset_clock_strands_pending_jobs.py) |
| [B293](293-jump-lengthens-pipelined-locks.md) | a jump of the primary's monotonic clock lengthens locks | mended | [1](../../tests/bugs/clock/jump_lengthens_pipelined_locks.py) |
| [B294](294-old-function-sees-new-data.md) | a call ran the old library on data that the same transaction had replaced | mended | [1](../../tests/bugs/scripting/old_function_sees_new_data.py) |
| [B295](295-script-flush-outlives-attempt.md) | `SCRIPT FLUSH` took effect in an attempt that was thrown away | mended | [1](../../tests/bugs/scripting/script_flush_outlives_attempt.py) |
| [B296](296-script-survives-flush.md) | a script in use survived an acknowledged `SCRIPT FLUSH` | mended | [1](../../tests/bugs/scripting/script_survives_flush.py) |
| [B297](297-reloaded-script-is-dropped.md) | a script that had just been loaded again was gone after a failover | mended | [1](../../tests/bugs/scripting/reloaded_script_is_dropped.py) |
| [B298](298-cjson-large-integer-keys.md) | `cjson.encode` failed on integer keys from 2^31 | mended | [1](../../tests/bugs/scripting/cjson_large_integer_keys.py) |
| [B299](299-lua-long-bracket-refused.md) | `[[` in a long comment or string did not compile | mended | [1](../../tests/bugs/scripting/lua_long_bracket_refused.py) |
| [B300](300-lua-stricter-than-redis.md) | three spellings that Redis takes were refused | mended | [1](../../tests/bugs/scripting/lua_stricter_than_redis.py) |
| [B301](301-cache-misses-own-write.md) | a client's cache misses its own acknowledged write | mended | [1](../../tests/bugs/messages/own_write_missed_by_cache.py) |
| [B302](302-cut-off-primary-keeps-caches.md) | a primary that is cut off leaves its clients' caches stale | mended | [1](../../tests/bugs/messages/cut_off_primary_keeps_caches.py) |
| [B303](303-listener-misses-staleness.md) | a `BCAST` listener is not told that its node is stale | mended | [1](../../tests/bugs/messages/bcast_listener_misses_staleness.py) |
| [B304](304-slow-listeners-delay-invalidations.md) | slow `BCAST` listeners delay everyone's invalidations without bound | mended | [1](../../tests/bugs/messages/bcast_listeners_delay_all_invalidations.py) |
| [B305](305-caching-no-outlasts-refusal.md) | `CLIENT CACHING NO` outlasts a refused command | mended | [1](../../tests/bugs/messages/caching_no_outlasts_refused_command.py) |
| [B306](306-listing-swallows-expired-events.md) | a listing in a writing block deletes expired keys with no event | mended | [1](../../tests/bugs/messages/listing_swallows_expired_events.py) |
| [B307](307-silenced-ping-drops-messages.md) | with `CLIENT REPLY OFF`, a subscriber's `PING` drops messages | mended | [1](../../tests/bugs/messages/silenced_ping_drops_messages.py) |
| [B308](308-writes-send-no-keymiss.md) | writes that read an absent key send no `keymiss` | mended | [1](../../tests/bugs/messages/keymiss_missing_for_writes.py) |
| [B309](309-waiter-overtaken-at-swap.md) | at a `SWAPDB`, a later `BLPOP` overtakes a waiter | mended | [1](../../tests/bugs/queues/waiter_overtaken_at_swap.py) |
| [B310](310-waiter-served-from-later-key.md) | a waiter is served from its second key, though both were filled together | mended | [1](../../tests/bugs/queues/waiter_served_from_later_key.py) |
| [B311](311-import-flushes-other-cluster.md) | `import --flush` empties another cluster | mended | [1](../../tests/bugs/migration/import_flushes_other_cluster.py) |
| [B312](312-cut-over-after-address-moved.md) | a cut-over misses the writes of a Redis that has failed over behind its address | mended | [1](../../tests/bugs/migration/cut_over_after_address_moved.py) |
| [B313](313-listpack-item-misread.md) | the item after a value of 16,378 bytes is misread | mended |  |
| [B314](314-follow-destroys-own-keys.md) | followed commands destroy the cluster's own keys and libraries | mended | [1](../../tests/bugs/migration/follow_destroys_own_keys.py) |
| [B315](315-loading-source-imports-nothing.md) | a source that is loading is imported as an empty one | mended |  |
| [B316](316-shard-import-exits-0.md) | one shard of a Redis Cluster is imported with exit code 0 | mended | [1](../../tests/bugs/migration/shard_import_exits_0.py) |
| [B317](317-resumed-load-skips-flushed-keys.md) | a resumed load skips keys that were deleted meanwhile | mended | [1](../../tests/bugs/migration/resumed_load_skips_flushed_keys.py) |
| [B318](318-follow-replace-keeps-deleted-keys.md) | `--follow --replace` keeps keys that the source has deleted | mended | [1](../../tests/bugs/migration/follow_replace_keeps_deleted_keys.py) |
| [B319](319-killed-flush-keeps-rehearsal.md) | a killed `--flush` run goes on from the rehearsal's data | mended | [1](../../tests/bugs/migration/killed_flush_keeps_rehearsal.py) |
| [B320](320-resumed-follow-reads-expired-key.md) | after a stop, followed commands run on inputs that have expired | mended | [1](../../tests/bugs/migration/resumed_follow_reads_expired_key.py) |
| [B321](321-resumed-follow-makes-keys-immortal.md) | after a stop, expired counters come back with no deadline | mended | [1](../../tests/bugs/migration/resumed_follow_makes_keys_immortal.py) |
| [B322](322-equal-count-hides-expired-key.md) | one new key hides the loss of a renewed one | mended | [1](../../tests/bugs/migration/equal_count_hides_expired_key.py) |
| [B323](323-failed-resume-forgets-expiry.md) | a run that fails as it starts hides that keys have expired | mended | [1](../../tests/bugs/migration/failed_resume_forgets_expiry.py) |
| [B324](324-hsetex-options-become-fields.md) | options after the fields of `HSETEX` become a field | mended |  |
| [B325](325-key-by-key-drops-field-deadlines.md) | fields' deadlines are dropped and not named | mended |  |
| [B326](326-followed-group-keeps-lag.md) | a group that is followed from Redis 7.0 has a wrong lag for good | mended | [1](../../tests/bugs/migration/followed_group_keeps_lag.py) |
| [B327](327-retaken-snapshot-keeps-libraries.md) | a snapshot that is taken again keeps old and deleted libraries | mended | [1](../../tests/bugs/migration/retaken_snapshot_keeps_libraries.py) |
| [B328](328-followed-commands-outgrow-block.md) | separate large writes are joined into a block that is refused for ever | mended | [1](../../tests/bugs/migration/followed_commands_outgrow_block.py) |
| [B329](329-key-by-key-fails-on-binary-name.md) | one name that is not UTF-8 fails an import from 0.2 | mended | [1](../../tests/bugs/migration/key_by_key_fails_on_binary_name.py) |
| [B330](330-exported-stream-crashes-redis-8.md) | an export with a stream value of 16,378 bytes crashes Redis 8.8.0 | mended |  |
| [B331](331-exported-library-stops-redis.md) | one library that uses `server` makes Redis refuse a whole export | mended | [1](../../tests/bugs/migration/exported_library_stops_redis.py) |
| [B332](332-checks-read-page-cache.md) | `verify` and the scrub read the page cache, and missed rot on the disk | mended | [1](../../tests/bugs/storage/scrub_never_reads_disk.py) |
| [B333](333-follower-stays-with-lagging-node.md) | a distant follower stayed with a backup that fell ever further behind | mended | [1](../../tests/bugs/archives/follower_stays_with_lagging_node.py) |
| [B334](334-stopped-follower-leaves-log.md) | a stopped follower exited with 0 without the rest of the log | mended | [1](../../tests/bugs/archives/stopped_follower_leaves_log.py) |
| [B335](335-restore-to-time-has-later-write.md) | after a stall, a restore to a time had a write that was sent later | mended | [1](../../tests/bugs/archives/restore_to_time_has_later_write.py) |
| [B336](336-archive-claims-time-it-lacks.md) | an archive claimed a time for which it lacked a write | mended | [1](../../tests/bugs/archives/archive_claims_time_it_lacks.py) |
| [B337](337-follower-accepts-restored-cluster.md) | a follower "followed" a restored cluster, and saved nothing | mended | [1](../../tests/bugs/archives/follower_accepts_restored_cluster.py) |
| [B338](338-restore-counts-flushed-keys.md) | a restore counted keys that had been flushed | mended | [1](../../tests/bugs/archives/restore_counts_flushed_keys.py) |
| [B339](339-check-backup-omits-flushes.md) | `check-backup` listed only the last 20 flushes | mended | [1](../../tests/bugs/archives/check_backup_omits_flush.py) |
| [B340](340-rollback-cannot-read-followed-archive.md) | after a roll-back, the old program refused a followed archive | mended | [1](../../tests/bugs/archives/rollback_cannot_read_followed_archive.py) |
| [B341](341-archive-without-etcd-needs-new-release.md) | the old program refused an archive that was made while etcd was down | mended | [1](../../tests/bugs/archives/archive_without_etcd_needs_new_release.py) |
| [B342](342-follower-stalls-after-rotation.md) | after the authority was rotated, a follower ran on and archived nothing | mended | [1](../../tests/bugs/archives/follower_stalls_after_authority_rotation.py) |
| [B343](343-python-interrupted-write-said-unwritten.md) | an interrupted write committed, and its retry said that nothing was written | mended | [1](../../tests/bugs/clients/python_interrupted_write_said_unwritten.py) |
| [B344](344-python-on-primary-sort.md) | an `on_primary` block with `SORT` was served by a former primary | mended | [1](../../tests/bugs/clients/python_on_primary_sort_reads_a_backup.py) |
| [B345](345-python-blocking-commands-never-wait.md) | `blpop` with no time limit gave `None` at once | mended | [1](../../tests/bugs/clients/python_blocking_commands_never_wait.py) |
| [B346](346-python-fork-never-finds-primary.md) | workers that were forked during an outage never found the primary | mended | [1](../../tests/bugs/clients/python_fork_never_finds_primary.py) |
| [B347](347-python-feed-trimmed-too-soon.md) | `Changes` raised `Trimmed` while the node with the log was restarting | mended | [1](../../tests/bugs/clients/python_feed_trimmed_too_soon.py) |
| [B348](348-python-ignores-sentinel-name.md) | the Python package failed with any other `--sentinel-name` | mended | [1](../../tests/bugs/clients/python_ignores_sentinel_name.py) |
| [B349](349-python-decodes-dump.md) | `dump`, `bitfield` and `register_script` raised | mended | [1](../../tests/bugs/clients/python_decodes_dump.py) |
| [B350](350-leases-hide-restored-etcd.md) | leases hide a restore of etcd, and acknowledged writes vanish | mended | [1](../../tests/bugs/data_loss/leases_hide_restored_etcd.py) |
| [B351](351-primary-cut-from-other-zone.md) | a primary that reaches only its own zone keeps its role | mended | [1](../../tests/bugs/failover/primary_cut_from_other_zone.py) |
| [B352](352-jumping-backup-elected.md) | a backup with a racing clock is elected, and never gives up | mended | [1](../../tests/bugs/failover/jumping_backup_elected_for_ever.py) |
| [B353](353-second-zone-stops-writes.md) | a second zone's first member stops writes while it catches up | mended | [1](../../tests/bugs/failover/second_zone_stops_writes.py) |
| [B354](354-stalled-log-reader-hangs-primary.md) | a stalled reader of standard error hung the primary's clients | mended | [1](../../tests/bugs/failover/stalled_log_reader_hangs_primary.py) [2](../../tests/bugs/failover/stuck_worker_passes_checks.py) |
| [B355](355-flipped-note-stops-cluster.md) | one flipped bit in a backup's `digests.json` put both sound nodes in doubt | mended | [1](../../tests/bugs/storage/flipped_note_stops_cluster.py) |
| [B356](356-recover-mistyped-cluster.md) | `recover` with a mistyped name stops the healthy cluster | mended | [1](../../tests/bugs/failover/recover_mistyped_cluster.py) |
| [B357](357-spaced-etcd-list.md) | with spaces in the list of etcd's addresses, only the first is used | mended | [1](../../tests/bugs/failover/spaced_etcd_list_has_no_failover.py) |
| [B358](358-full-etcd-disowns-backup.md) | while etcd takes no changes, a backup that was briefly silent never counts again | mended | [1](../../tests/bugs/failover/full_etcd_disowns_backup.py) |
| [B359](359-restored-etcd-with-cut-backup.md) | after a restore of etcd, one backup that is cut off dismisses the primary | mended | [1](../../tests/bugs/failover/restored_etcd_with_cut_backup.py) |
| [B360](360-recover-blames-new-members.md) | after `recover`, members that never ran count as having lost data | mended | [1](../../tests/bugs/failover/recover_blames_new_members.py) |
| [B361](361-recover-after-restore-waits.md) | after `recover`, members that were taking their first copy count as having lost data | mended | [1](../../tests/bugs/failover/recover_after_restore_waits.py) |
| [B362](362-piped-secret-fails-restart.md) | with a secret from a pipe, nodes exit where they should restart | mended | [1](../../tests/bugs/failover/piped_secret_fails_self_restart.py) |
| [B363](363-removal-of-last-zone.md) | under load, a zone's last member cannot be removed | mended | [1](../../tests/bugs/failover/removal_of_last_zone_times_out.py) |
| [B364](364-lost-syn-drops-clients.md) | one lost SYN makes HAProxy close every connection to the primary | mended | [1](../../tests/bugs/failover/one_lost_packet_drops_all_clients.py) |
| [B365](365-bad-log-stretch-stalls-start.md) | a stretch of bad sectors in an old log stalled a start for two minutes a mebibyte | mended | [1](../../tests/bugs/storage/bad_log_stretch_stalls_start.py) |
| [B366](366-reloaded-haproxy.md) | after a reload, HAProxy leaves waiters on a dead primary | mended | [1](../../tests/bugs/failover/reloaded_haproxy_keeps_dead_primary.py) |
| [B367](367-missing-run-goes-unnoticed.md) | a deleted run file passed `verify`, and later ended the process | mended | [1](../../tests/bugs/storage/missing_run_goes_unnoticed.py) |
| [B368](368-short-log-file-ends-primary.md) | a truncated old segment ended the primary | mended | [1](../../tests/bugs/storage/short_log_file_ends_primary.py) |
| [B369](369-unreadable-file-crash-loop.md) | one small unreadable file stopped the node at every start | mended | [1](../../tests/bugs/storage/unreadable_file_crash_loop.py) |
| [B370](370-rebuild-runs-out-of-files.md) | with a limit of 1,024 files, a rebuild failed without end | mended | [1](../../tests/bugs/storage/rebuild_runs_out_of_files.py) |
| [B371](371-stalled-export-blocks-rebuild.md) | a paused export held up its node's rebuild for a minute | mended | [1](../../tests/bugs/storage/stalled_export_blocks_rebuild.py) |
| [B372](372-starting-container-ignores-sigterm.md) | as process 1, a starting node ignored SIGTERM | mended | [1](../../tests/bugs/operations/starting_container_ignores_sigterm.py) |
| [B373](373-popped-jobs-keep-disk-full.md) | jobs that are popped under `ONCE` stay on disk | mended | [1](../../tests/bugs/disk_space/popped_jobs_keep_disk_full.py) |
| [B374](374-many-once-clients-block-flushall.md) | with 120,000 clients of `ONCE`, `FLUSHALL` frees nothing on a full disk | mended | [1](../../tests/bugs/disk_space/many_once_clients_block_flushall.py) [2](../../tests/bugs/disk_space/flush_with_little_room.py) |
| [B375](375-prefixes-escape-budget.md) | `BCAST` prefixes take memory without bound | mended | [1](../../tests/bugs/memory/tracking_prefixes_escape_budget.py) |
| [B376](376-stalled-subscribers-pass-budget.md) | stalled subscribers take over three times the budget | mended | [1](../../tests/bugs/memory/stalled_subscribers_pass_budget.py) |
| [B377](377-reset-escapes-stranger-limits.md) | after `RESET` a connection has none of a stranger's limits | mended | [1](../../tests/bugs/memory/reset_escapes_stranger_limits.py) |
| [B378](378-slow-write-refuses-unrelated-ttl.md) | a slow write outside database 0 has unrelated `SET … EX` refused | mended | [1](../../tests/bugs/requests/slow_write_refuses_unrelated_ttl.py) |
| [B379](379-waiting-writers-stop-reads.md) | waiting writers take every thread, so `SCAN` and large reads hang | mended | [1](../../tests/bugs/requests/waiting_writers_stop_reads.py) |
| [B380](380-slow-write-misses-own-write.md) | a pipelined block is refused for data that its connection had just removed | mended | [1](../../tests/bugs/requests/slow_write_misses_own_write.py) |
| [B381](381-slow-read-among-deadlines-refused.md) | a slow read among short-lived keys is always refused | mended | [1](../../tests/bugs/requests/slow_read_among_deadlines_refused.py) |
| [B382](382-fast-clock-holds-reads.md) | a backup with a racing clock neither answers nor refuses | mended | [1](../../tests/bugs/requests/fast_clock_holds_reads.py) |
| [B383](383-wide-workers-starve.md) | workers that wait for the same 4,000 lists almost stop | mended | [1](../../tests/bugs/queues/wide_workers_starve.py) |
| [B384](384-wide-waiter-stalls-queue.md) | behind a waiter for many keys, `BLPOP` times out on a list that has jobs | mended | [1](../../tests/bugs/queues/wide_waiter_stalls_queue.py) |
| [B385](385-group-shares-queue-with-pops.md) | a group named `list` is never woken behind a `BLPOP` | mended | [1](../../tests/bugs/queues/waiter_never_woken.py) |
| [B386](386-similar-strings-stall-script.md) | similar strings collided in Lua, so a script of 0.4 s was refused after 30 | mended | [1](../../tests/bugs/scripting/similar_strings_stall_script.py) |
| [B387](387-second-lrem-is-quadratic.md) | a second `LREM` on a long list is quadratic | mended | [1](../../tests/bugs/requests/second_lrem_is_quadratic.py) |
| [B388](388-library-loads-are-quadratic.md) | loading libraries took quadratic time | mended | [1](../../tests/bugs/scripting/library_loads_are_quadratic.py) |
| [B389](389-zones-warning-ends-early.md) | `status` drops its `Zones:` warning before the third zone can save a write | mended | [1](../../tests/bugs/operations/zones_warning_ends_early.py) |
| [B390](390-status-silent-about-dead-member.md) | a dead member is no trouble | mended | [1](../../tests/bugs/operations/status_silent_about_dead_member.py) |
| [B391](391-expiring-authority-gives-no-warning.md) | with two authorities, the one in use expired with no warning | mended | [1](../../tests/bugs/operations/expiring_authority_gives_no_warning.py) |
| [B392](392-wrong-certificate-taken-after-expiry.md) | after an expiry a certificate for the wrong host was taken, and there was no failover | mended | [1](../../tests/bugs/operations/wrong_certificate_taken_after_expiry.py) |
| [B393](393-peer-secret-rotation-leaves-blank-line.md) | the manual's rotation left a line that kept the old secret valid | mended | [1](../../tests/bugs/operations/peer_secret_rotation_leaves_blank_line.py) |
| [B394](394-unknown-log-level-silences-node.md) | `--log warning` turned the whole log off | mended | [1](../../tests/bugs/operations/unknown_log_level_silences_node.py) |
| [B395](395-nightly-never-prunes-full-disk.md) | once the archives' disk was full, no night pruned or succeeded | mended | [1](../../tests/bugs/archives/nightly_never_prunes_full_disk.py) [2](../../tests/bugs/archives/nightly_prunes_without_new_archive.py) |
| [B396](396-resumed-follower-does-not-wait.md) | a follower that started before its cluster exited after 20 s | mended | [1](../../tests/bugs/archives/resumed_follower_does_not_wait.py) |
| [B397](397-paused-backup-fails.md) | Ctrl-Z and `bg` ended `abreast backup` | mended | [1](../../tests/bugs/archives/paused_backup_fails.py) |
| [B398](398-killed-restore-refuses-its-draft.md) | a killed restore refused its own draft | mended | [1](../../tests/bugs/archives/killed_restore_refuses_its_draft.py) |
| [B399](399-up-keeps-cluster-listen.md) | `abreast up` failed if the file had `cluster-listen` | mended | [1](../../tests/bugs/operations/up_keeps_cluster_listen.py) |
| [B400](400-advertise-without-port.md) | `advertise` without a port sends Sentinel's clients to port 0 | mended | [1](../../tests/bugs/operations/advertise_without_port_gives_port_0.py) |
| [B401](401-up-keeps-old-peer-ports.md) | `up --port` left the peer ports where they were | mended | [1](../../tests/bugs/operations/up_keeps_old_peer_ports.py) |
| [B402](402-cut-over-from-cut-off-replica.md) | a cut-over from a replica that has lost its master exits with 0 | mended |  |
| [B403](403-skipped-group-gives-consumers-away.md) | a group that is left out gives its consumers to the one before | mended |  |
| [B404](404-accept-loss-forgets-shown-position.md) | `accept-loss --yes` gave up writes that the step before had promised to keep | mended | [1](../../tests/bugs/data_loss/accept_loss_forgets_shown_position.py) |
| [B405](405-export-gives-abandoned-history.md) | an export from a node that awaited its copy had the history that was given up | mended | [1](../../tests/bugs/migration/export_gives_abandoned_history.py) |
| [B406](406-recover-takes-founding-members.md) | `recover` took the founding members from the configuration file | mended |  |
| [B407](407-new-member-cannot-object-to-rollback.md) | members that a rollback had forgotten could not object to it | mended | [1](../../tests/bugs/data_loss/new_member_cannot_object_to_rollback.py) |
| [B408](408-chosen-history-loses-its-members.md) | `recover` took the members of the history that was being given up | mended | [1](../../tests/bugs/data_loss/chosen_history_loses_its_members.py) |
| [B409](409-etcd-snapshot-from-before-upgrade.md) | restoring a snapshot of etcd from before the upgrade from 0.2 made every node exit | mended |  |
| [B410](410-slow-lookup-fails-every-tool.md) | with the first name server down, every tool that was given a name failed | mended | [1](../../tests/bugs/operations/slow_lookup_fails_every_tool.py) |
| [B411](411-status-waits-for-name-server.md) | `status` waited 10 s for each member while the name server was silent | mended | [1](../../tests/bugs/operations/status_waits_for_name_server.py) |
| [B412](412-status-fails-on-old-release.md) | `status` could not read the report of a node of 0.2 | mended |  |
| [B413](413-full-backup-counts-as-healthy.md) | a full backup that took no log counted as able to stand in for a member that was being removed | mended | [1](../../tests/bugs/disk_space/full_backup_counts_as_healthy.py) |
| [B414](414-restart-uses-up-full-backups-reserve.md) | a short restart of one backup made a full one use up its reserve | mended | [1](../../tests/bugs/disk_space/restart_uses_up_full_backups_reserve.py) |
| [B415](415-restored-cluster-ignores-zones.md) | a restored cluster acknowledges writes that are in only one zone | mended | [1](../../tests/bugs/data_loss/restored_cluster_ignores_zones.py) |
| [B416](416-old-release-erases-zones.md) | one start of a 0.2 node erases every zone | mended |  |
| [B417](417-other-zones-left-behind.md) | the primary keeps pace only with backups in its own zone | mended | [1](../../tests/bugs/failover/other_zones_left_behind.py) |
| [B418](418-lagging-last-backup.md) | writes stop until the last backup has replayed its whole backlog | mended | [1](../../tests/bugs/failover/stuck_backup_stops_writes_in_rebuild.py) [2](../../tests/bugs/failover/lagging_last_backup_stops_writes.py) |
| [B419](419-distant-zone-relay-stalls.md) | with no fault, writes stall every 1.6 s when a distant zone is relayed to | mended | [1](../../tests/bugs/failover/distant_zone_relay_stalls_writes.py) |
| [B420](420-zones-line-counts-useless-zone.md) | `status` has no `Zones:` line while one of three zones is full | mended | [1](../../tests/bugs/operations/zones_line_counts_useless_zone.py) |
| [B421](421-read-deletes-held-key.md) | a read on the primary deletes an expired key that an import holds | mended |  |
| [B422](422-info-in-slow-write-stops-all-writes.md) | a plain `INFO` in a slow script holds up every write | mended | [1](../../tests/bugs/requests/info_in_slow_write_stops_all_writes.py) |
| [B423](423-scan-never-ends-among-swaps.md) | a scan never ends if its database keeps being swapped | mended | [1](../../tests/bugs/transactions/scan_never_ends_among_swaps.py) |
| [B424](424-scan-never-ends-in-mixed-cluster.md) | a scan that alternates between 0.3.0 and its successor never ends | mended |  |
| [B425](425-script-time-follows-jump.md) | a script's `TIME` follows a jump of the monotonic clock | mended | [1](../../tests/bugs/clock/script_time_follows_jump.py) |
| [B426](426-repeated-read-is-not-tracked.md) | a read that `ONCE` repeats is not tracked | mended |  |
| [B427](427-switchover-drops-sent-replies.md) | a switchover destroys replies that a client is still reading | mended | [1](../../tests/bugs/clients/switchover_drops_sent_replies.py) |
| [B428](428-job-workers-exit-at-failover.md) | Celery's and RQ's workers exit when the primary is cut off | mended | [1](../../tests/bugs/clients/job_workers_exit_at_failover.py) |
| [B429](429-feed-stays-on-old-primary.md) | a consumer's connection to the primary is served `CHANGES` by a backup | mended | [1](../../tests/bugs/clients/feed_stays_on_old_primary.py) |
| [B430](430-feed-stuck-at-cpu-limit.md) | with a low `--max-cpu-ms`, a consumer that has fallen behind is refused for ever | mended | [1](../../tests/bugs/clients/feed_stuck_at_cpu_limit.py) |
| [B431](431-cluster-client-cannot-publish.md) | redis-py's cluster client cannot publish | mended | [1](../../tests/bugs/clients/cluster_publish_raises.py) |
| [B432](432-redis-rs-recipe-hangs.md) | the manual's recipe for redis-rs hangs on a frozen node | mended | [1](../../tests/bugs/clients/redis_rs_hangs_on_frozen_node.py) |
| [B433](433-script-loads-starve-slow-function.md) | other clients' `SCRIPT LOAD`s got a slow function refused on every try | mended | [1](../../tests/bugs/scripting/script_loads_starve_slow_function.py) |
| [B434](434-one-script-flush-strikes-twice.md) | one `SCRIPT FLUSH` took effect twice | mended | [1](../../tests/bugs/scripting/one_script_flush_strikes_twice.py) |
| [B435](435-python-blocking-pop-fails-at-switchover.md) | the Python package's waiting pop raised at every switchover | mended | [1](../../tests/bugs/clients/python_blocking_pop_fails_at_switchover.py) |
| [B436](436-python-blocking-pop-hangs-on-dead-connection.md) | the Python package's `blpop` never returned if only its own connection went silent | mended | [1](../../tests/bugs/clients/python_blocking_pop_hangs_on_dead_connection.py) |
| [B437](437-python-blocking-pop-needs-spare-connection.md) | with `max_connections`, the Python package's `blpop` failed on a healthy cluster | mended | [1](../../tests/bugs/clients/python_blocking_pop_needs_spare_connection.py) |
| [B438](438-python-max-delay-leaks.md) | one session's `CLIENT MAX-DELAY` stayed on a shared connection | mended | [1](../../tests/bugs/clients/python_max_delay_leaks.py) |
| [B439](439-deleted-pool-is-not-rewritten.md) | a node whose pool had been deleted restarted, which destroyed its only copy | mended | [1](../../tests/bugs/storage/deleted_pool_is_not_rewritten.py) |
| [B440](440-deleted-segment-takes-writes.md) | nodes acknowledged writes into a segment that had been deleted | mended | [1](../../tests/bugs/storage/deleted_segment_takes_writes.py) |
| [B441](441-follower-of-plain-archive-stays-on-stale-node.md) | a follower that continued a plain archive from a stale node never asked the others | mended | [1](../../tests/bugs/archives/follower_of_plain_archive_stays_on_stale_node.py) |
| [B442](442-follower-wastes-time-on-dead-member.md) | a follower that worked off a burst kept leaving its healthy node for silent ones | mended | [1](../../tests/bugs/archives/follower_wastes_time_on_dead_member.py) |
| [B443](443-stopped-follower-never-ends.md) | a stopped follower that was slower than the writes never ended | mended | [1](../../tests/bugs/archives/stopped_follower_never_ends.py) |
| [B444](444-stuck-backup-leaks-threads.md) | a backup whose disk hung gained a thread and more log every five seconds | mended | [1](../../tests/bugs/memory/stuck_backup_leaks_threads_and_memory.py) |
| [B445](445-unused-authority-blocks-renewal.md) | an authority that the node does not use blocked the renewal of its certificate | mended | [1](../../tests/bugs/operations/unused_authority_blocks_renewal.py) |
| [B446](446-expired-leftover-swallows-writes.md) | followed writes land on expired keys that a hold has kept | mended | [1](../../tests/bugs/migration/expired_leftover_swallows_writes.py) [2](../../tests/bugs/migration/new_run_inherits_written_keys.py) |
| [B447](447-follow-destroys-later-keys.md) | followed commands destroy keys that clients create during the import | mended | [1](../../tests/bugs/migration/follow_destroys_later_keys.py) |
| [B448](448-cut-over-ignores-clients-writes.md) | a cut-over exits with 0 though the source built on a key that a client had changed | mended | [1](../../tests/bugs/migration/cut_over_ignores_clients_writes.py) [2](../../tests/bugs/migration/load_misses_clients_flush.py) |
| [B449](449-restart-names-keys-without-deadlines.md) | a resumed import names writes to keys that are there | mended | [1](../../tests/bugs/migration/restart_names_keys_without_deadlines.py) |
| [B450](450-source-flush-forgets-libraries.md) | after the source's `FLUSHALL`, a resumed import keeps deleted libraries | mended | [1](../../tests/bugs/migration/source_flush_forgets_libraries.py) |
| [B451](451-refuses-released-nodes.md) | the importer refuses nodes of 0.3.0 | mended |  |
| [B452](452-deleted-scratch-blocks-rebuilds.md) | a node whose empty `scratch/` had been removed could not be rebuilt | mended | [1](../../tests/bugs/storage/deleted_scratch_blocks_rebuilds.py) |
| [B453](453-rebuild-ends-running-archive.md) | with a low limit on open files, a rebuild ends an archive that its node is sending | mended | [1](../../tests/bugs/storage/rebuild_ends_running_archive.py) |
| [B454](454-cluster-in-use-cannot-resume.md) | an import cannot be resumed after clients' writes to another database | mended | [1](../../tests/bugs/migration/cluster_in_use_cannot_resume.py) |
| [B455](455-two-imports-overwrite-each-other.md) | two imports at once overwrite each other's keys | mended | [1](../../tests/bugs/migration/two_imports_overwrite_each_other.py) |
| [B456](456-killed-file-import-forgets-flush.md) | a file's import that is killed during its check forgets its `--flush` | mended | [1](../../tests/bugs/migration/killed_file_import_forgets_flush.py) |
| [B457](457-replace-after-follow-keeps-deleted-keys.md) | `--replace` after a killed follow keeps keys that the source deleted | mended | [1](../../tests/bugs/migration/replace_after_follow_keeps_deleted_keys.py) |
| [B458](458-two-follows-share-a-name.md) | two followed sources overwrite each other's new keys | mended | [1](../../tests/bugs/migration/two_follows_share_a_name.py) [2](../../tests/bugs/migration/random_imports.py) |
| [B459](459-shared-clock-steps-rotate-role.md) | the role goes round if every clock steps forward every 0.4 s | mended | [1](../../tests/bugs/failover/shared_clock_steps_rotate_role.py) |
| [B460](460-frozen-node-hides-restored-etcd.md) | a hidden restore of etcd still loses writes, with a frozen node or a later member | **open** | [1](../../tests/bugs/data_loss/frozen_node_hides_restored_etcd.py) |
| [B461](461-scan-of-flushed-database-in-mixed-cluster.md) | beside 0.3.0, a scan of a large database that was ever flushed never ends | mended |  |
| [B462](462-scan-page-after-swap-ignores-count.md) | after a swap, a page of `SCAN` is too large for a script to unpack | mended | [1](../../tests/bugs/transactions/scan_page_after_swap_ignores_count.py) |
| [B463](463-python-blocking-move-drops-empty-element.md) | the Python package's `blmove` took an empty element for a timeout | mended |  |
| [B464](464-old-primary-sweeps-under-hold.md) | an import that resumes after a roll-back loses a renewed key | mended |  |
| [B465](465-listener-warned-only-once.md) | a `BCAST` listener of a stale node is warned only once | mended | [1](../../tests/bugs/messages/bcast_listener_warned_only_once.py) |
| [B466](466-noloop-keeps-expired-key.md) | with `NOLOOP`, a client is not told of a key that its own block found expired | mended | [1](../../tests/bugs/messages/noloop_keeps_expired_key.py) |
| [B467](467-slow-request-holds-invalidations.md) | a slow request holds its connection's invalidations up | mended | [1](../../tests/bugs/messages/slow_request_holds_invalidations.py) |
| [B468](468-rebuild-outrun-by-trimming.md) | under load, a rebuild was sent round after round that it did not need | mended |  |
| [B469](469-stranger-stops-healthy-cluster.md) | a node from a rehearsal copy, which was no member, stopped a healthy cluster | mended | [1](../../tests/bugs/failover/stranger_stops_healthy_cluster.py) |
| [B470](470-deleted-pool-without-room.md) | a deleted pool that had no room for its copy blocked every checkpoint and archive | mended | [1](../../tests/bugs/storage/deleted_pool_without_room_blocks_archive.py) |
| [B471](471-graceful-stop-drops-deleted-pool.md) | a quiet node did not notice that its pool had been deleted | mended | [1](../../tests/bugs/storage/graceful_stop_drops_deleted_pool.py) |
| [B472](472-deleted-store-folder.md) | a node whose whole `store/` had been deleted exited before it wrote its pool again | mended | [1](../../tests/bugs/storage/deleted_store_folder_is_not_rewritten.py) |
| [B473](473-reset-cuts-off-earlier-replies.md) | a pipeline that ends with `RESET` is cut off while its client is reading | mended | [1](../../tests/bugs/memory/reset_cuts_off_earlier_replies.py) |
| [B474](474-held-pop-serves-closed-worker.md) | a pop that is held through a lapse of the lease takes a job for a worker that has closed | mended | [1](../../tests/bugs/queues/held_pop_serves_closed_worker.py) |
| [B475](475-held-pops-lose-their-order.md) | pops that come during a lapse of the lease are served in a random order | mended | [1](../../tests/bugs/queues/held_pops_lose_their_order.py) |
| [B476](476-rerun-deletes-other-imports-keys.md) | a rerun with `--replace` deletes another import's keys | mended | [1](../../tests/bugs/migration/rerun_deletes_other_imports_keys.py) |
| [B477](477-pipelined-read-deletes-held-key.md) | a read behind a write silently deletes a key that the source has renewed | mended | [1](../../tests/bugs/migration/pipelined_read_deletes_held_key.py) |
| [B478](478-write-during-check-is-replaced.md) | a load overwrites a key written during its check for clashes | mended | [1](../../tests/bugs/migration/write_during_check_is_replaced.py) |
| [B479](479-deleted-own-key-blocks-resume.md) | a key deleted while an import starts keeps it from going on | mended | [1](../../tests/bugs/migration/deleted_own_key_blocks_resume.py) |
| [B480](480-expired-clients-key-blocks-source.md) | a client's expired key shuts out the source's writes | mended | [1](../../tests/bugs/migration/expired_clients_key_blocks_source.py) |
| [B481](481-failover-to-released-stops-load.md) | a load stops at a failover to a node of 0.3.0 | mended |  |
| [B482](482-library-load-ends-all-guards.md) | a client's `FUNCTION LOAD` ends a running import's guards | mended | [1](../../tests/bugs/migration/library_load_ends_all_guards.py) |
| [B483](483-joining-import-opens-gap.md) | a follower's first block after another import skips the check for clients' keys | mended | [1](../../tests/bugs/migration/joining_import_opens_gap.py) |
| [B484](484-replace-spares-clients-key.md) | `--follow --replace` leaves out writes to a client's new key | mended | [1](../../tests/bugs/migration/replace_spares_clients_key.py) |
| [B485](485-other-import-blocks-resume.md) | an unrelated import with `--replace` keeps a follower from going on | mended | [1](../../tests/bugs/migration/other_import_blocks_resume.py) |
| [B486](486-new-file-inherits-flush.md) | an import reports a flush that came before it began | mended | [1](../../tests/bugs/migration/new_file_inherits_flush.py) |
| [B487](487-switchover-drops-small-jobs.md) | a switchover destroys the replies of a client that reads small ones slowly | mended | [1](../../tests/bugs/queues/switchover_drops_small_jobs.py) |
| [B488](488-deaf-subscriber-stalls-queue.md) | a waiter that has not read a large message holds up later waiters | mended | [1](../../tests/bugs/queues/deaf_subscriber_stalls_queue.py) |
| [B489](489-slow-script-commits-future-time.md) | a slow script can commit a reading of `TIME` that has not come | mended | [1](../../tests/bugs/clock/slow_script_commits_future_time.py) |
| [B490](490-reset-clock-splits-idle-times-by-version.md) | after `reset-clock`, 0.3.0 and later releases disagree about streams' idle times | mended | [1](../../tests/bugs/clock/reset_clock_ages_released_deliveries.py) |
| [B491](491-watch-misses-write-flushed-in-block.md) | `WATCH` misses a key that one block creates and flushes | mended | [1](../../tests/bugs/transactions/watch_misses_write_flushed_in_block.py) |
| [B492](492-large-scan-among-swaps.md) | a scan of a large database does not end while it keeps being swapped | **open** | [1](../../tests/bugs/transactions/scan_never_ends_among_swaps.py) [2](../../tests/bugs/transactions/script_scan_never_ends_among_swaps.py) |
| [B493](493-retaken-own-key-is-deleted.md) | a follower deletes a key that a client has just made again | mended | [1](../../tests/bugs/migration/retaken_own_key_is_deleted.py) |
| [B494](494-replace-names-own-keys.md) | `--replace` after a dead follower names the cluster's own keys | mended | [1](../../tests/bugs/migration/replace_names_own_keys.py) |
| [B495](495-scan-duplicate-stops-load.md) | a key that `SCAN` gives twice stops a load | mended | [1](../../tests/bugs/migration/scan_duplicate_stops_load.py) |
| [B496](496-stuck-standby-stops-writes.md) | a stuck store on another zone's backup got every write refused | mended | [1](../../tests/bugs/failover/stuck_standby_stops_writes.py) |
| [B497](497-stall-with-step-splits-two-clocks.md) | a step of the clock during a stall sets two nodes apart while they wait for `reset-clock` | mended | [1](../../tests/bugs/clock/stall_with_step_splits_two_clocks.py) |
| [B498](498-plain-xread-is-unblocked.md) | `XREAD` without `BLOCK` is ended like a blocked command | mended | [1](../../tests/bugs/queues/plain_xread_is_unblocked.py) |
| [B499](499-python-feed-stops-at-binary-name.md) | one name that is not UTF-8 stops `abreast.Changes` for good | mended | [1](../../tests/bugs/clients/python_feed_stops_at_binary_name.py) |
| [B500](500-expired-certificate-gets-wrong-advice.md) | with expired certificates, `status` advises a restart | mended | [1](../../tests/bugs/operations/expired_certificate_gets_wrong_advice.py) |
| [B501](501-killed-up-leaves-nodes.md) | a node outlives an `abreast up` that is killed as it starts | mended | [1](../../tests/bugs/operations/killed_up_leaves_nodes.py) |
| [B502](502-starting-node-follows-lone-peers-jump.md) | a starting node follows a lone peer whose two clocks have jumped | mended | [1](../../tests/bugs/clock/lone_peers_jump_ends_keys.py) |
| [B503](503-pending-loss-is-not-shown.md) | an accepted loss waits unseen for a second node | mended | [1](../../tests/bugs/operations/pending_loss_is_not_shown.py) |
| [B504](504-switchover-orphans-redirected-cache.md) | after a switchover, a cache that uses `REDIRECT` is never told of writes | mended | [1](../../tests/bugs/messages/switchover_orphans_redirected_cache.py) |
| [B505](505-fast-node-leads-after-election.md) | a fast node that was cut off ends keys 0.14 s early once it is elected | mended |  |
| [B506](506-round-trip-refuses-long-ttl.md) | two nodes under 2 s apart refuse a long time to live if their link is slow | mended |  |
| [B507](507-restart-forgets-small-correction.md) | a restart forgets a step of the clock of under 0.1 s | mended |  |
| [B508](508-slow-backup-costs-a-quarter.md) | one slow backup cost writers a quarter of their rate | mended |  |
| [B509](509-reserved-destination-stalls-queue.md) | behind a waiter that is held up, `BLPOP` answers nil on a full list | mended | [1](../../tests/bugs/queues/reserved_destination_stalls_queue.py) |
| [B510](510-subscribe-gets-own-earlier-message.md) | a subscription gets what its own connection had published before it | mended | [1](../../tests/bugs/messages/subscribe_gets_own_earlier_message.py) |
| [B511](511-scan-on-lagging-backup-skips-keys.md) | a scan that goes on at a lagging backup skips keys | mended | [1](../../tests/bugs/transactions/scan_on_lagging_backup_skips_keys.py) |
| [B512](512-waiting-writers-stop-large-writes.md) | small writers that wait for one key take every thread for writes | mended | [1](../../tests/bugs/requests/waiting_writers_stop_large_writes.py) |
| [B513](513-python-writes-to-other-cluster.md) | the Python package moves to another cluster that has a dead member's address | mended | [1](../../tests/bugs/clients/python_writes_to_other_cluster.py) |
| [B514](514-python-script-error-said-unwritten.md) | the Python package takes a script's own `LOADING` for a refusal | mended | [1](../../tests/bugs/clients/python_script_error_said_unwritten.py) |
| [B515](515-turn-in-lapse-fails-all-waiters.md) | one job that comes in a lapse of the lease fails every waiter | mended | [1](../../tests/bugs/queues/turn_in_lapse_fails_all_waiters.py) |
| [B516](516-killed-script-still-writes.md) | `SCRIPT KILL` answers OK, and the script commits | mended | [1](../../tests/bugs/scripting/killed_script_still_writes.py) |
| [B517](517-word-store-makes-read-a-write.md) | a key or member named "store" makes a read a write | mended | [1](../../tests/bugs/requests/word_store_makes_read_a_write.py) |
| [B518](518-config-get-is-no-read.md) | `CONFIG GET notify-keyspace-events` shows what is not committed | mended | [1](../../tests/bugs/transactions/config_get_is_no_read.py) |
| [B519](519-signal-loses-failed-writes-name.md) | the cut-over's signal loses the name of a write that failed | mended | [1](../../tests/bugs/migration/signal_loses_failed_writes_name.py) |
| [B520](520-script-runs-escape-cpu-limit.md) | a script that reads for long before it writes gets over twice its CPU time | mended | [1](../../tests/bugs/scripting/script_runs_escape_cpu_limit.py) |
| [B521](521-slow-once-holds-other-clients.md) | a slow request under `ONCE` holds up other clients of its table | mended | [1](../../tests/bugs/requests/slow_once_holds_other_clients.py) |
| [B522](522-lua-unlisted-differences.md) | a script's long status is cut short, and other differences that the manual does not list | mended | [1](../../tests/bugs/scripting/lua_unlisted_differences.py) |
| [B523](523-xadd-of-millions-refused.md) | an `XADD` of millions of words is refused | mended | [1](../../tests/bugs/requests/xadd_of_millions_refused.py) |
| [B524](524-claim-reads-large-entries.md) | a claim reads the bodies of large entries that it does not show | mended |  |
| [B525](525-feed-lists-anothers-flush.md) | a database's feed listed another database's `FLUSHDB` | mended |  |
| [B526](526-cut-off-waiter-is-told-late.md) | a waiter on a node that was cut off was told after 7 s, and not 5 | mended | [1](../../tests/bugs/queues/cut_off_waiter_is_told_late.py) |
| [B527](527-flush-with-scripts-frees-nothing.md) | a `FLUSHALL` with megabytes of scripts used up the reserve, and freed nothing | mended | [1](../../tests/bugs/disk_space/flush_with_scripts_frees_nothing.py) |
| [B528](528-python-feed-stuck-on-slow-page.md) | a page of `CHANGES` outlasts its client's timeout, again and again | mended | [1](../../tests/bugs/clients/python_feed_stuck_on_slow_page.py) |
| [B529](529-python-wait-never-waits.md) | the Python package's `wait` returns at once | mended | [1](../../tests/bugs/clients/python_wait_never_waits.py) |
| [B530](530-room-made-but-pool-stays-deleted.md) | a deleted pool stays deleted after room has been made for it | mended | [1](../../tests/bugs/storage/room_made_but_pool_stays_deleted.py) |
| [B531](531-renamed-log-goes-unnoticed.md) | a renamed segment of the log goes on taking writes | mended | [1](../../tests/bugs/storage/renamed_log_goes_unnoticed.py) |
| [B532](532-full-disk-leaves-log-deleted.md) | on a full disk a deleted log is not written again | mended | [1](../../tests/bugs/storage/full_disk_leaves_log_deleted.py) |
| [B533](533-follower-writes-to-deleted-log.md) | a follower writes into a deleted segment, and exits with 0 | mended | [1](../../tests/bugs/archives/follower_writes_to_deleted_log.py) |
| [B534](534-new-follower-on-stale-node-fails.md) | a new follower on a stale backup makes an archive that can never be followed | mended | [1](../../tests/bugs/archives/new_follower_on_stale_node_fails.py) |
| [B535](535-bad-sector-in-dead-data-stops-restore.md) | one bad sector in an overwritten value stops a restore | mended | [1](../../tests/bugs/archives/bad_sector_in_dead_data_stops_restore.py) |
| [B536](536-damaged-archive-refuses-named-time.md) | a damaged archive refuses the time that it names as restorable | mended | [1](../../tests/bugs/archives/damaged_archive_refuses_named_time.py) |
| [B537](537-locked-pop-serves-closed-worker.md) | pops that wait behind a slow script take jobs for workers that have closed | mended | [1](../../tests/bugs/queues/locked_pop_serves_closed_worker.py) |
| [B538](538-python-blocking-read-ignores-timeout.md) | a blocking command of the Python package that every node refuses never ends | mended | [1](../../tests/bugs/clients/python_blocking_read_ignores_timeout.py) |
| [B539](539-plain-archive-not-continued-past-rebuilt-node.md) | a plain archive is not continued if the named node has been rebuilt | mended | [1](../../tests/bugs/archives/plain_archive_not_continued_past_rebuilt_node.py) |
| [B540](540-crowded-library-stops-redis.md) | an exported library at Lua's limits stops Redis from starting | mended |  |
| [B541](541-pause-fails-key-by-key.md) | Ctrl-Z fails an import that reads key by key | mended | [1](../../tests/bugs/migration/pause_fails_key_by_key.py) |
| [B542](542-close-backup-flickers.md) | a backup that is under a second behind does not always count as close | mended | [1](../../tests/bugs/failover/witness_is_given_up_early.py) |
| [B543](543-switchover-stays-with-laggard.md) | a switchover stays with a nominee that is far behind | mended |  |
| [B544](544-lag-rises-while-catching-up.md) | the lag of a backup that is far behind rises while it catches up | mended |  |
| [B545](545-copy-unnoticed-on-overlay.md) | a copied folder went unnoticed on an overlay, or without birth times | mended |  |
| [B546](546-scan-misled-by-shared-mark.md) | a scan skips keys after hundreds of quick flushes | mended | [1](../../tests/bugs/transactions/scan_misled_by_shared_mark.py) |
| [B547](547-script-age-outlives-roll-back.md) | a script that was just loaded is dropped first, after a time under 0.3.0 | mended |  |
| [B548](548-scan-lists-all-own-keys.md) | `SCAN` in a script lists every key that the script has written, whatever its count | mended |  |
| [B549](549-old-cursor-read-as-pair.md) | a cursor of 0.3.0 is read as a pair, and its scan skips keys | mended | [1](../../tests/bugs/transactions/released_cursor_read_as_pair.py) |
| [B550](550-stopped-time-misleads-restore.md) | a restore to a time has later writes, if a script had stopped the log's time | mended | [1](../../tests/bugs/clock/stopped_time_misleads_restore.py) |
| [B551](551-bad-sector-in-dead-data-costs-store.md) | a bad sector in overwritten data cost a node its store | mended | [1](../../tests/bugs/storage/bad_sector_in_dead_data_costs_store.py) |
| [B552](552-retaken-snapshot-keeps-expired-keys.md) | a second run's writes land on the first run's expired keys | mended | [1](../../tests/bugs/migration/retaken_snapshot_keeps_expired_keys.py) |
| [B553](553-source-flush-hides-clients-flush.md) | the source's flush erases the record of a client's | mended | [1](../../tests/bugs/migration/source_flush_hides_clients_flush.py) |
| [B554](554-empty-name-leaves-ghost-key.md) | a key with the empty name turns the table of owners into a key | mended | [1](../../tests/bugs/migration/empty_name_leaves_ghost_key.py) |
| [B555](555-shared-library-goes-unnoticed.md) | an import does not notice the loss of a library that was there already | mended | [1](../../tests/bugs/migration/shared_library_goes_unnoticed.py) |
| [B556](556-lost-machine-leaves-no-witness.md) | a lost machine stalls writes, and leaves them with no witness | mended | [1](../../tests/bugs/data_loss/lost_machine_leaves_no_witness.py) [2](../../tests/bugs/failover/slow_etcd_member_is_never_left.py) |
| [B557](557-slow-witness-slows-writers.md) | one slow backup of two slows every write | mended | [1](../../tests/bugs/failover/one_slow_backup_slows_writers.py) |
| [B558](558-watermarks-fill-etcd.md) | watermarks fill a small etcd, and are held back from a large one | mended | [1](../../tests/bugs/failover/watermarks_fill_small_etcd.py) [2](../../tests/bugs/failover/large_etcd_delays_each_write.py) |
| [B559](559-stopped-time-backdates-stream-ids.md) | `XADD *` gives IDs in the past while a script has stopped the log's time | mended | [1](../../tests/bugs/clock/stopped_time_backdates_stream_ids.py) |
| [B560](560-digest-changes-after-restore.md) | `verify` differs from a restore's digest, though no client has written | mended | [1](../../tests/bugs/archives/restore_counts_flushed_keys.py) [2](../../tests/bugs/archives/restored_cluster_tidies_up.py) |
| [B561](561-distant-etcd-costs-two-round-trips.md) | a distant etcd costs each write two round trips | mended | [1](../../tests/bugs/failover/distant_etcd_costs_two_round_trips.py) |
| [B562](562-released-importer-wipes-touched-keys.md) | with 0.3.0's importer, the primary deletes a key that a client has written | mended |  |
| [B563](563-owners-push-write-over-limit.md) | the owners of long keys take a write over 64 MiB | mended | [1](../../tests/bugs/migration/owners_push_write_over_limit.py) [2](../../tests/bugs/migration/owners_take_room_of_many_keys.py) |
| [B564](564-full-disk-ends-import.md) | a disk that is full for a moment ends an import | mended | [1](../../tests/bugs/migration/full_disk_ends_import.py) |
| [B565](565-unrelated-flush-ends-import.md) | a client's flush of its own database stops an import whose copy is empty | mended | [1](../../tests/bugs/migration/unrelated_flush_ends_import.py) |
| [B566](566-half-close-refuses-ready-pop.md) | a pop that need not wait is refused if its client has closed its sending side | mended | [1](../../tests/bugs/queues/half_close_refuses_ready_pop.py) |
| [B567](567-python-full-node-fails-requests.md) | the Python package fails requests when one node has too many clients | mended | [1](../../tests/bugs/clients/python_full_node_fails_requests.py) |
| [B568](568-cut-over-lists-only-some-keys.md) | a cut-over does not say that its list of changed keys is cut short | mended | [1](../../tests/bugs/migration/cut_over_lists_only_some_keys.py) |
| [B569](569-replaced-key-has-no-event.md) | a key that a follower deletes for the source has no keyspace event | mended | [1](../../tests/bugs/migration/replaced_key_has_no_event.py) |
| [B570](570-watermarks-go-to-other-etcd.md) | watermarks go to another etcd, and count as witnesses | mended | [1](../../tests/bugs/data_loss/watermarks_go_to_other_etcd.py) |
| [B571](571-reset-clock-rewinds-consumer-idle.md) | some time after `reset-clock`, a consumer's idle time falls back to 0 | mended | [1](../../tests/bugs/clock/reset_clock_rewinds_consumer_idle.py) |
| [B572](572-ttl-halves-cpu-limit.md) | a slow script that sets a time to live gets half its CPU time | mended | [1](../../tests/bugs/scripting/ttl_halves_cpu_limit.py) |
| [B573](573-stopped-load-gives-wrong-advice.md) | a stopped load gives advice that does not work | mended | [1](../../tests/bugs/migration/stopped_load_cannot_go_on.py) |
| [B574](574-brief-lock-cuts-half-closed-pipeline.md) | a moment's lock cuts off a half-closed pipeline at a ready pop | mended | [1](../../tests/bugs/queues/brief_lock_cuts_half_closed_pipeline.py) |
| [B575](575-pipelined-pop-serves-closed-worker.md) | a pop behind a held-up write takes a job for a worker that has closed | mended | [1](../../tests/bugs/queues/pipelined_pop_serves_closed_worker.py) |
| [B576](576-python-disowns-renamed-cluster.md) | the Python package disowns its cluster after a change of `--sentinel-name` | mended | [1](../../tests/bugs/clients/python_disowns_renamed_cluster.py) |
| [B577](577-script-kill-hits-younger-script.md) | `SCRIPT KILL` hits a younger script | mended | [1](../../tests/bugs/scripting/script_kill_hits_younger_script.py) |
| [B578](578-waiting-scripts-stop-large-writes.md) | slow writes that wait for one key take every thread for writes | mended | [1](../../tests/bugs/requests/waiting_scripts_stop_large_writes.py) |
| [B579](579-stale-after-accepted-loss.md) | a backup stays stale after an accepted loss | mended | [1](../../tests/bugs/failover/backup_stays_stale_after_loss.py) |
| [B580](580-own-new-epoch-counts-as-clones.md) | after `recover`, the cluster takes its own new epoch for a clone's | mended | [1](../../tests/bugs/data_loss/own_new_epoch_counts_as_clones.py) |
| [B581](581-clone-vouches-for-itself.md) | a clone's folder with a higher epoch vouches for itself | mended | [1](../../tests/bugs/data_loss/clone_vouches_for_itself.py) |
| [B582](582-known-lost-disk-counts-as-heard.md) | a member that has lost data can count as a check on a rolled-back etcd | **open** | [1](../../tests/bugs/data_loss/known_lost_disk_counts_as_heard.py) |
| [B583](583-short-etcd-outage-blocks-failover.md) | with a member down, a primary that dies in a short outage of etcd is not replaced | mended | [1](../../tests/bugs/failover/short_etcd_outage_blocks_failover.py) |
| [B584](584-new-log-is-given-up.md) | a log that was begun anew was given up when the primary was down | mended | [1](../../tests/bugs/disk_space/new_log_is_given_up.py) |
| [B585](585-new-log-keeps-old-store.md) | a log that was begun anew kept a sound old store, and the disk stayed full | mended | [1](../../tests/bugs/disk_space/new_log_keeps_old_store.py) |
| [B586](586-new-log-restarts-copy.md) | a log that was begun anew often made the copy start again | mended | [1](../../tests/bugs/disk_space/new_log_restarts_copy.py) |
| [B587](587-renamed-pool-goes-unnoticed.md) | a renamed pool goes unnoticed until the next checkpoint | mended | [1](../../tests/bugs/storage/renamed_pool_goes_unnoticed.py) [2](../../tests/bugs/storage/files_are_put_back.py) |
| [B588](588-flush-with-long-replies-frees-nothing.md) | on a full disk with no reserve, a `FLUSHALL` under many saved replies can free nothing | mended | [1](../../tests/bugs/disk_space/full_disk_with_reserve_lost.py) [2](../../tests/bugs/disk_space/flush_with_little_room.py) |
| [B589](589-new-log-strands-full-backup.md) | a short restart of one backup strands another whose disk is full | mended | [1](../../tests/bugs/disk_space/new_log_strands_full_backup.py) |
| [B590](590-chosen-history-counts-as-clones.md) | the history that an operator has chosen counts as a clone's | mended | [1](../../tests/bugs/data_loss/chosen_history_counts_as_clones.py) |
| [B591](591-halting-node-ends-the-wait.md) | a node that halts over a rolled-back etcd ends the others' wait | mended | [1](../../tests/bugs/data_loss/halting_node_ends_the_wait.py) |
| [B592](592-loss-of-nothing-loses-writes.md) | `accept-loss` says that nothing is lost, and then gives up writes | mended | [1](../../tests/bugs/data_loss/loss_of_nothing_loses_writes.py) |
| [B593](593-refused-watch-forgiven-elsewhere.md) | a refused `WATCH` is forgiven by one of the same name in another database | mended | [1](../../tests/bugs/transactions/refused_watch_forgiven_elsewhere.py) |
| [B594](594-flush-aborts-watcher-of-absent-key.md) | after a swap, one flush aborts the watcher of an absent key | mended | [1](../../tests/bugs/transactions/flush_aborts_watcher_of_absent_key.py) |
| [B595](595-errors-replace-bytes.md) | errors replace the bytes of a name that is not UTF-8 | mended | [1](../../tests/bugs/requests/errors_replace_bytes.py) |
| [B596](596-python-client-subcommands.md) | the Python package sends four subcommands of `CLIENT` that always fail | mended |  |
| [B597](597-python-stops-at-one-rejection.md) | the Python package raises one node's `AuthenticationError` | mended | [1](../../tests/bugs/clients/python_stops_at_one_rejection.py) |
| [B598](598-late-block-flushes-again.md) | a late copy of an import's first block empties the cluster again | mended | [1](../../tests/bugs/migration/late_block_flushes_again.py) |
| [B599](599-source-flush-forgets-failures.md) | a source's flush makes a resumed import forget a refused library | mended | [1](../../tests/bugs/migration/source_flush_forgets_failures.py) |
| [B600](600-swapped-keys-stay-the-imports.md) | keys that a client has swapped away from a dead import stay that import's | mended | [1](../../tests/bugs/migration/swapped_keys_stay_the_imports.py) |
| [B601](601-silent-primary-stalls-import.md) | an import waits for hours on a primary that has fallen silent | mended | [1](../../tests/bugs/migration/silent_primary_stalls_import.py) |
| [B602](602-followed-hex-score-is-left-out.md) | a followed command with a hexadecimal score or weight is left out | mended | [1](../../tests/bugs/migration/followed_hex_score_is_left_out.py) |
| [B603](603-pop-behind-wait.md) | a pop behind `WAIT` or `AT` takes a job for a worker that has closed | mended | [1](../../tests/bugs/queues/pop_behind_wait.py) |
| [B604](604-tls-close-pops-job.md) | a pop takes a job for a worker that has closed only in TLS | mended | [1](../../tests/bugs/queues/tls_close_pops_job.py) |
| [B605](605-cut-over-from-silent-replica.md) | a cut-over from a replica that lags, or is cut off unawares, exits with 0 | mended | [1](../../tests/bugs/migration/cut_over_from_silent_replica.py) |
| [B606](606-redis6-claim-drops-pending.md) | a followed claim of Redis 6 drops pending entries that the source keeps | mended | [1](../../tests/bugs/migration/redis6_claim_drops_pending.py) |
| [B607](607-dropped-witness-is-forgotten.md) | the sync set drops the only witness of earlier writes | mended | [1](../../tests/bugs/data_loss/dropped_witness_is_forgotten.py) |
| [B608](608-fitful-witness-stalls-writes.md) | a witness that answers once a second stops writes for half of the time | mended | [1](../../tests/bugs/failover/fitful_witness_stalls_writes.py) |
| [B609](609-deaf-waiter-loses-its-place.md) | a waiter that has not read a large message is overtaken | mended | [1](../../tests/bugs/queues/deaf_waiter_loses_its_place.py) |
| [B610](610-old-cursor-starts-again.md) | a cursor of 0.3 starts its scan again | mended | [1](../../tests/bugs/transactions/old_cursor_starts_again.py) |
| [B611](611-script-age-restarts.md) | `SCRIPT KILL` spares the oldest script if that has paused between its runs | mended | [1](../../tests/bugs/scripting/script_kill_age_restarts.py) |
| [B612](612-kill-in-block-kills-two.md) | one `SCRIPT KILL` in a transaction kills two scripts | mended | [1](../../tests/bugs/scripting/script_kill_in_block_kills_two.py) |
| [B613](613-python-new-user-writes-twice.md) | the Python package applies a write twice if its user changes | mended | [1](../../tests/bugs/clients/python_new_user_writes_twice.py) |
| [B614](614-held-pop-cuts-half-closed-pipeline.md) | a half-closed pipeline is cut off at a pop that need not block | **open** | [1](../../tests/bugs/queues/held_pop_cuts_half_closed_pipeline.py) |
| [B615](615-overdue-pop-overtakes-held-waiter.md) | a pop that is 1 s past its timeout overtakes a waiter that is held up | **open** | [1](../../tests/bugs/queues/overdue_pop_overtakes_held_waiter.py) |
| [B616](616-cache-keeps-unswept-key.md) | caches keep an expired key while its deletion is put off | mended | [1](../../tests/bugs/messages/cache_keeps_unswept_key.py) |
| [B617](617-blocked-subscriber-misses-messages.md) | a connection that waits in a command is sent only the first of a burst of large pushes | mended | [1](../../tests/bugs/messages/blocked_subscriber_misses_messages.py) |
| [B618](618-old-run-writes-behind-search.md) | an import that is still alive writes behind its successor's search for leftovers | mended | [1](../../tests/bugs/migration/old_run_writes_behind_search.py) |
| [B619](619-deleted-key-ends-compaction.md) | a foreign key that was once in etcd ends its compaction for good | mended | [1](../../tests/bugs/failover/deleted_key_ends_compaction.py) |
| [B620](620-damage-before-copy-blocks-log.md) | damage in archived log from before the copy made all later log unreadable | mended |  |
| [B621](621-archive-notes-unchecked.md) | `check-backup` missed damage in `backup.json`, and named no position if `state.json` was damaged | mended | [1](../../tests/bugs/archives/damaged_notes_of_archive.py) |
| [B622](622-follower-asks-former-member.md) | another cluster at a removed member's address ended a follower during an outage | mended | [1](../../tests/bugs/archives/follower_asks_former_member.py) |
| [B623](623-follower-ignores-new-addresses.md) | a resumed follower gave up without asking the nodes that had its log | mended | [1](../../tests/bugs/archives/follower_ignores_new_addresses.py) |
| [B624](624-blemish-hides-log.md) | harmless damage in a copy made `check-backup` skip the log | mended | [1](../../tests/bugs/archives/blemish_hides_log.py) |
| [B625](625-tools-wait-on-dead-connection.md) | `abreast backup` never ended if its request's connection was lost | mended | [1](../../tests/bugs/archives/archive_waits_on_dead_connection.py) |
| [B626](626-deletion-on-full-disk-fails-waiters.md) | on a full disk, a deletion fails waiters that it has nothing for | mended | [1](../../tests/bugs/queues/deletion_on_full_disk_fails_waiters.py) |
| [B627](627-reading-script-refused-as-write.md) | a script that only reads is refused as a write, if an earlier call of it wrote | mended | [1](../../tests/bugs/scripting/reading_script_refused_as_write.py) |
| [B628](628-haproxy-reads-from-emptied-primary.md) | HAProxy's write port reads from a primary that is back at once with no data | mended |  |
| [B629](629-scan-behind-own-swap.md) | a page of `SCAN` behind its database's first swap, in one transaction, skips keys | mended | [1](../../tests/bugs/transactions/scan_behind_own_swap_skips_keys.py) |
| [B630](630-dead-zone-cannot-be-removed.md) | a zone's dead last member cannot be removed | mended | [1](../../tests/bugs/failover/dead_zone_cannot_be_removed.py) |
| [B631](631-frozen-zone-takes-two-elections.md) | a zone whose disks all hang takes two elections | mended |  |
| [B632](632-other-process-wrongly-blamed.md) | a node halts and blames another process, though none has started | mended |  |
| [B633](633-old-news-vouches-for-value.md) | a node that wakes takes old news for proof that the value is the latest | mended |  |
| [B634](634-second-difference.md) | a full backup asked for a second difference just after it had installed one | mended | [1](../../tests/bugs/disk_space/full_backup_never_sees_deletions.py) |
| [B635](635-wrong-node-exports.md) | a node whose data has just gone wrong exports it with exit code 0 | mended | [1](../../tests/bugs/migration/wrong_node_exports.py) |
| [B636](636-followed-range-differs-by-release.md) | two followed commands have other results than at some sources, with exit code 0 | mended | [1](../../tests/bugs/migration/followed_range_differs_by_release.py) |
| [B637](637-shard-added-during-follow.md) | a Redis Cluster gets a second shard during a follow, and the cut-over exits with 0 | mended | [1](../../tests/bugs/migration/shard_added_during_follow.py) |
| [B638](638-own-wait-counts-as-delay.md) | a wait that a client has asked for counts towards its `MAX-DELAY` | mended | [1](../../tests/bugs/requests/own_wait_counts_as_delay.py) |
| [B639](639-reload-takes-bad-chain.md) | a reload takes a chain of certificates with which new connections fail | mended | [1](../../tests/bugs/operations/reload_takes_bad_chain.py) |
| [B640](640-pop-behind-held-replies.md) | a pop behind replies that await their commit takes a job for a worker that has closed | mended | [1](../../tests/bugs/queues/pop_behind_held_replies.py) |
| [B641](641-python-streamed-user.md) | the Python package misses a change of user on an open connection | mended | [1](../../tests/bugs/clients/python_streamed_user_writes_twice.py) |
| [B642](642-restart-drops-deleted-runs.md) | a node with no room to put back its deleted runs restarted, and so destroyed its store | mended | [1](../../tests/bugs/storage/restart_drops_deleted_runs.py) |
| [B643](643-seatless-script-starves.md) | while one key's waiters have every seat, slow scripts on another key starve | mended | [1](../../tests/bugs/requests/seatless_script_starves.py) |
| [B644](644-node-ahead-is-overruled.md) | two stale nodes overrule a member that reports a later epoch | mended | [1](../../tests/bugs/data_loss/node_ahead_is_overruled.py) |
| [B645](645-running-outsiders-log-passed-over.md) | an election passes over a running node's longer log | mended | [1](../../tests/bugs/data_loss/running_outsiders_log_passed_over.py) |
| [B646](646-stale-pair-overrules-lost-disks.md) | two stale nodes overrule two members that have lost data | mended | [1](../../tests/bugs/data_loss/stale_pair_overrules_lost_disks.py) |
| [B647](647-recover-meets-restart-in-place.md) | `recover` just after a rollback leaves sound nodes unproven | mended | [1](../../tests/bugs/data_loss/recover_meets_restart_in_place.py) |
| [B648](648-half-close-cuts-plain-group-read.md) | a half-closed pipeline is cut off at an `XREADGROUP` with no `BLOCK` | mended | [1](../../tests/bugs/queues/half_close_cuts_plain_group_read.py) |
| [B649](649-deleted-runs-block-archive.md) | deleted runs that did not all fit were copied until the disk was full | mended | [1](../../tests/bugs/storage/deleted_runs_block_archive.py) |
| [B650](650-restart-leaves-truncated-log.md) | a restart for a deleted pool did not wait for the checkpoint past a truncated segment | mended | [1](../../tests/bugs/storage/restart_leaves_truncated_log.py) |
| [B651](651-old-hold-refuses-write.md) | a write is refused at once, for a hold of a reading script long before | mended | [1](../../tests/bugs/scripting/old_hold_refuses_write.py) |
| [B652](652-lone-new-log-waits-for-ever.md) | on a lone node with a new log, accept-loss says to wait for a search that cannot end | mended | [1](../../tests/bugs/disk_space/lone_new_log_waits_for_ever.py) |
| [B653](653-new-log-given-up-in-company.md) | a restarted backup gives up its new log if it hears a node that is of no help | mended | [1](../../tests/bugs/disk_space/new_log_given_up_in_company.py) |
| [B654](654-large-value-looks-idle.md) | a cut-over from a replica that is receiving one large value exits with 0 | mended | [1](../../tests/bugs/migration/large_value_looks_idle.py) |
| [B655](655-sentinels-block-cut-over.md) | with Sentinels on its master, no cut-over from a replica succeeds | mended | [1](../../tests/bugs/migration/sentinels_block_cut_over.py) |
| [B656](656-migrating-slot-loses-keys.md) | a cut-over exits with 0 while a Redis Cluster's first slot is half moved | mended | [1](../../tests/bugs/migration/migrating_slot_loses_keys.py) |
| [B657](657-swapped-database-stays-claimed.md) | a database that was once swapped with a dead import's stays the copy's | mended | [1](../../tests/bugs/migration/swapped_database_stays_claimed.py) |
| [B658](658-write-waits-for-two-zone-trips.md) | With one node in each of three zones, a write can take over two round trips | **open** | [1](../../tests/bugs/failover/write_waits_for_two_zone_trips.py) |
| [B659](659-bcast-cache-keeps-unswept-key.md) | a cache with `BCAST` keeps an expired key while its deletion is put off | mended | [1](../../tests/bugs/messages/cache_keeps_unswept_key.py) |
| [B660](660-flush-with-no-room-forgets-once.md) | `FLUSHALL` with no room for saved replies or for deletions forgets numbers of `ONCE` | **open** | [1](../../tests/bugs/disk_space/flush_with_little_room.py) |
| [B661](661-old-cursor-in-moved-database.md) | a cursor of 0.3 starts its scan again if its database has ever moved | **open** | [1](../../tests/bugs/transactions/old_cursor_starts_again.py) |
| [B662](662-short-names-collide-across-databases.md) | A load that is run again keeps deleted keys whose short names collide across databases | mended | [1](../../tests/bugs/migration/short_names_collide_across_databases.py) |
| [B663](663-log-truncated-during-pool-copy.md) | A log that is truncated while a deleted pool is being put back loses writes | mended | [1](../../tests/bugs/storage/log_truncated_during_pool_copy.py) [2](../../tests/bugs/storage/stop_gives_up_on_lost_files.py) [3](../../tests/bugs/storage/pool_is_deleted_under_load.py) |
| [B664](664-lagging-replica-looks-idle.md) | a cut-over exits with 0 from a lagging replica that gets no write for a second | mended | [1](../../tests/bugs/migration/lagging_replica_looks_idle.py) |
| [B665](665-replica-without-info-is-trusted.md) | a cut-over from a lagging replica exits with 0 if the source's user lacks INFO | mended | [1](../../tests/bugs/migration/lagging_replica_looks_idle.py) |
| [B666](666-half-moved-slot-goes-unseen.md) | an import exits with 0 if it cannot see that a slot is half moved | mended | [1](../../tests/bugs/migration/only_shard_lacks_keys.py) |
| [B667](667-slotless-node-imports-nothing.md) | an import from a node without slots copies nothing, and exits with 0 | mended | [1](../../tests/bugs/migration/only_shard_lacks_keys.py) |
| [B668](668-delayed-link-looks-prompt.md) | a cut-over exits with 0 from a replica whose link delays everything by seconds | **open** | [1](../../tests/bugs/migration/lagging_replica_looks_idle.py) |
| [B669](669-stop-gives-up-on-lost-files.md) | a clean stop gave up on files that only the process still had, and exited with 0 | mended | [1](../../tests/bugs/storage/stop_gives_up_on_lost_files.py) |
| [B670](670-runs-put-back-too-slowly.md) | deleted runs were put back so slowly that a kill seconds later cost the store | mended | [1](../../tests/bugs/storage/files_are_put_back.py) |
| [B671](671-late-writer-always-refused.md) | a script that writes late is refused every time | mended | [1](../../tests/bugs/scripting/late_writer_is_always_refused.py) |
| [B672](672-old-overload-refuses-at-once.md) | after one refusal for overload, a connection's next write is not held | mended | [1](../../tests/bugs/requests/old_overload_refuses_at_once.py) |
| [B673](673-pipeline-behind-reset.md) | what is pipelined behind `RESET` escapes a stranger's limits | mended | [1](../../tests/bugs/memory/pipeline_behind_reset_escapes_limits.py) |
| [B674](674-max-deleted-id-is-lowered.md) | an import lowers a stream's `max-deleted-entry-id` | mended | [1](../../tests/bugs/migration/odd_values_differ.py) |
| [B675](675-hex-bound-out-of-range-is-refused.md) | a hexadecimal bound that overflows or underflows is refused | mended | [1](../../tests/bugs/migration/odd_values_differ.py) |
| [B676](676-same-address-stops-follow.md) | a follow of another server with the same address stops a running one | mended | [1](../../tests/bugs/migration/same_address_stops_follow.py) |
| [B677](677-pipelined-script-doubles-cpu-limit.md) | a slow write that is pipelined behind another gets twice its CPU time | mended | [1](../../tests/bugs/scripting/pipelined_script_doubles_cpu_limit.py) |
| [B678](678-full-backup-goes-by-own-links.md) | a full backup judged by its own links whether others could save writes | mended | [1](../../tests/bugs/disk_space/full_backup_goes_by_own_links.py) |
| [B679](679-follower-misses-lost-files.md) | a follower exited with 0 though files of its archive had been deleted or truncated | mended | [1](../../tests/bugs/archives/follower_writes_to_deleted_log.py) |
| [B680](680-nightly-prunes-without-new-archive.md) | the nightly backup deleted old archives on nights that made no new one | mended | [1](../../tests/bugs/archives/nightly_prunes_without_new_archive.py) |
| [B681](681-noloop-keeps-unswept-key.md) | a cache keeps an expired key whose deadline its own client has set | mended | [1](../../tests/bugs/messages/noloop_keeps_unswept_key.py) |
| [B682](682-timed-out-pop-reports-wrong-position.md) | a pop that times out reports a position at which its list has an element | mended | [1](../../tests/bugs/queues/timed_out_once_reports_late_position.py) [2](../../tests/bugs/queues/timed_out_pop_reports_others_element.py) |
| [B683](683-restarted-follower-forgets-gap.md) | a restarted follower went on over a gap in its log, and exited with 0 | mended | [1](../../tests/bugs/archives/restarted_follower_forgets_gap.py) |
| [B684](684-unacknowledged-request-waits.md) | `abreast backup` waited a quarter of an hour if its connection was lost before the request was acknowledged | mended | [1](../../tests/bugs/archives/archive_waits_on_dead_connection.py) |
| [B685](685-prompt-reset-clock-does-nothing.md) | just after the clocks are corrected, `reset-clock` does nothing | mended | [1](../../tests/bugs/clock/prompt_reset_clock_does_nothing.py) |
| [B686](686-full-backup-overshoots.md) | a backup that was nearly out of room took the log until its disk was full | mended | [1](../../tests/bugs/disk_space/full_backup_overshoots.py) |
| [B687](687-log-and-copy-of-different-histories.md) | a follower could join a log to a copy of another history | mended | [1](../../tests/bugs/archives/follower_under_longer_copy.py) |
| [B688](688-loading-source-is-said-to-be-lost.md) | an import advised `--flush` while its restarted source was only loading | mended | [1](../../tests/bugs/migration/loading_source_is_said_to_be_lost.py) |
| [B689](689-ioredis5-cluster-reads-backups.md) | after a change of primary, ioredis 5's cluster client reads from backups | **open** | [1](../../tests/bugs/clients/ioredis5_cluster_reads_backups.py) |
| [B690](690-import-joins-older-snapshot.md) | a plain import was given an older snapshot, and exited with 0 without the last writes | mended | [1](../../tests/bugs/migration/import_joins_older_snapshot.py) |
| [B691](691-resume-from-lagging-replica.md) | a follow that was resumed from a lagging replica lost a renewed key | mended | [1](../../tests/bugs/migration/resume_from_lagging_replica.py) |
| [B692](692-writable-replica-loses-own-writes.md) | a cut-over from a writable replica exited with 0 without that server's own writes | mended | [1](../../tests/bugs/migration/writable_replica_loses_own_writes.py) |
| [B693](693-chain-forgets-masters-offset.md) | a cut-over from a replica's replica stopped short of an offset that it had been told | mended | [1](../../tests/bugs/migration/chain_forgets_masters_offset.py) |
| [B694](694-deleted-log-is-lost-without-reserve.md) | on a full disk with no reserve, a deleted log is not written again | mended | [1](../../tests/bugs/storage/deleted_log_is_lost_without_reserve.py) |
| [B695](695-deleted-store-folder-restarts.md) | deleting `store/` makes a node restart, which destroys a pool that has no room to be copied | mended | [1](../../tests/bugs/storage/deleted_store_folder_restarts.py) |
| [B696](696-stop-hides-failed-copy.md) | a stop that fails to put deleted files back exits with 0 | mended | [1](../../tests/bugs/storage/stop_hides_failed_copy.py) |
| [B697](697-renewed-key-changes-restored-digest.md) | a renewed key changes a restored cluster's digest, though it has not expired | mended | [1](../../tests/bugs/archives/renewed_key_changes_restored_digest.py) |
| [B698](698-recovery-forgets-new-member.md) | a recovery forgets a member that was added just before the rollback | mended | [1](../../tests/bugs/failover/recovery_forgets_new_member.py) |
| [B699](699-lagging-backup-meets-truncated-log.md) | a node restarts when a lagging backup asks for a truncated segment, and loses what only its memory had | mended | [1](../../tests/bugs/storage/lagging_backup_meets_truncated_log.py) |
| [B700](700-rerun-forgets-writable-replica.md) | the run after one that named a writable replica's own writes exited with 0 without them | mended | [1](../../tests/bugs/migration/rerun_forgets_writable_replica.py) |
| [B701](701-follower-under-longer-copy.md) | a follower exited with 0 while the cluster's log was shorter than its copy | mended | [1](../../tests/bugs/archives/follower_under_longer_copy.py) |
| [B702](702-redis-py-cache-with-threads.md) | threads that share a caching redis-py client get old values | **open** | [1](../../tests/bugs/clients/redis_py_cache_with_threads.py) |
| [B703](703-missing-log-folder-restarts.md) | a restart for a missing name drops the writes of a truncated segment | mended | [1](../../tests/bugs/storage/missing_log_folder_restarts.py) |
| [B704](704-node-redis-cluster-stays-on-cut-off-primary.md) | node-redis's cluster client stays with a primary that is cut off | **open** | [1](../../tests/bugs/clients/node_redis_cluster_stays_on_cut_off_primary.py) |
| [B705](705-recovery-blames-new-members-after-refusal.md) | after a refusal and a recovery, new members count as lost disks | mended | [1](../../tests/bugs/failover/recovery_blames_new_members_after_refusal.py) |
| [B706](706-pipelined-slow-write-is-late.md) | an idle node refused a pipelined slow write as late | mended | [1](../../tests/bugs/scripting/pipelined_slow_write_is_late.py) |
| [B707](707-truncated-primary-waits-for-ever.md) | a primary with a truncated segment takes no more writes | mended | [1](../../tests/bugs/storage/truncated_primary_waits_for_ever.py) |
| [B708](708-flushed-key-changes-restored-digest.md) | a flushed key changed a restored cluster's digest at its old deadline | mended | [1](../../tests/bugs/archives/flushed_key_changes_restored_digest.py) |
| [B709](709-stop-hides-hung-copy.md) | a stop whose copy of a deleted file hangs at once exits with 0 | mended | [1](../../tests/bugs/storage/stop_hides_failed_copy.py) |
| [B710](710-repeated-stalls-stop-failover.md) | with two members away, there is no failover while all the others keep stalling | **open** | [1](../../tests/bugs/failover/repeated_stalls_stop_failover.py) |
