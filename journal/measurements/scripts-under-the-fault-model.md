# The tests of real nodes under the fault model

[The five rules](../decisions/fault-model.md) refuse some states that tests demanded, or used to set a scene. This lists every test of real nodes that changed, so that each can be checked to be as strict.
The simulator's stories are not listed here. Scripts are in `tests/bugs`, and `lib/waits.py` has the reasons that they look for in `status`.

## Tests that demanded what is now refused

Each now asserts the refusal, its reason, and that the saved write comes back.

| test | old claim | new claim |
| --- | --- | --- |
| B84 `old_disks_lose_writes_after_watermark.py` | Open. A write that two nodes saved without the coordinator is there after both disks go back, or the cluster stops. | That write is refused, `status` says why, and reads go on. Once it is saved, two old disks stop the cluster with "lost data". The real disks serve it. |
| the same, `files` | Two file copies stop the cluster, though no third record shows them. | The same, with the reason and the real disks. The coordinator is put back too, so that there is still no third record. |
| B86 `old_disks_after_remade_value.py` | Open. After two old disks and a remade value, the write is there or the cluster stops. | It stops, and asks for a confirmation. On the real disks it asks again, and then serves the write. |
| the same, `files` | Two file copies stop it. | They do so with "lost data", and `resume` is refused. The real disks serve the write. |
| B460 `frozen_node_hides_restored_etcd.py` | No old data is served. Any stop passed. | A stop must give its reason, c must object, and after `recover` all 100 writes are there. |
| the same, `added` and `added control` | Open. The same, with a member that was added while b was frozen. | That addition fails with its reason, and c cannot start. After an addition that b knows of, the old scene ends as in the row above. With `control` it ends by `resume`. |
| B582 `known_lost_disk_counts_as_heard.py`, and `newcomer` (open) | No old data is served. Any stop passed. | A stop must give its reason. With c's real disk and `recover`, all 100 writes are there. |
| B711 `replaced_primary_resumes.py`, and `queued` | New. Any stop passed. | The stop names b and c. After `recover`, all 100 writes are there. |
| B710 `repeated_stalls_stop_failover.py` | Open. There is a failover. | Unchanged, and mended. |
| B583 `short_etcd_outage_blocks_failover.py` | With a member down, there is a failover after etcd was away for 5 s. | **Given up.** After 6 s the nodes wait, name a and d, and have the write after `resume`, or (`return`) once both are back. New cases demand a failover with no member down (`whole`), and after 1 s (`control`). |
| B608 `fitful_witness_stalls_writes.py` | With a fitful witness, writes go on without one, and the warning stays. | **Given up.** Every write is answered, and each that is acknowledged is under a watermark. `status` warns, and writes resume. With no witness at all (`control`, now a case) none is acknowledged, and the warning stays. |
| B607 `dropped_witness_is_forgotten.py` | After a write with no witness, two old disks do not serve without an earlier write. | That write is refused, with its reason. The old disks do not serve without the earlier one, and c gives it back. |
| B570 `watermarks_go_to_other_etcd.py` | Two nodes write on while their etcd restarts, and two old disks then lose no write. | No write is acknowledged meanwhile, and `status` says why. The rest is unchanged. |
| B358 `full_etcd_disowns_backup.py` | While etcd is full, a backup that was once silent counts again, so two of three nodes take writes. | It counts as the witness, so three of four take writes. It counts for the lease, so two serve reads. Their writes are refused with the reason, and resume once etcd has room. |
| B211 `trust_stops_healthy_cluster.py down` | After `trust`, two nodes without the coordinator have a primary that takes writes. | It is still the primary and serves the value. Writes are refused with the reason, and resume with the coordinator. |
| B85, B254 `etcd_is_restored.py stale`, `young`, `again` | Once every member has started, nothing is lost, with no operator. | They must ask for a confirmation, and nothing is lost after it. |
| B645 `running_outsiders_log_passed_over.py` | No node serves without the writes, and there is a primary in the end. | No node serves any value but the right one. If c halts, `status` must say why, and `recover` must lead to a primary that has the writes. |
| B182 `torn_write_waits_for_outsider.py` | A restart with a torn write does not wait for a hung member outside the sync set. | It waits as any restart does, with that reason. After `resume` it serves the write, while that member still hangs. |
| B584 `new_log_is_given_up.py restarted`, B653 `new_log_given_up_in_company.py` | Restarted nodes elect a primary while n2 is away, with every write and no `accept-loss`. | The same, after a `resume` that is given only if `status` asks about the absent member. |
| B239, B241 `many_epochs_stop_elections.py`, B248 `many_epochs_stop_search.py` | A restart elects a primary within 20 s, while a member that keeps the log from being trimmed is away. | Within 20 s it asks about that member, which it does only once its logs allow an election. The rest follows `resume`, and is unchanged. |
| `recover::running_nodes_restart_in_place_on_a_recovered_value` | A write that was saved while the value was lost survives `recover`. It had three nodes, with one down. | The same with four, so that the write has a witness. The cluster must ask, `resume` without its flag does nothing, and with it the write is there. |
| `copied_folders::a_cluster_that_was_stopped_cleanly_starts_from_copies`, `hashing::the_secret_outlives_the_coordinator` | The cluster serves on a copied or remade value. | It must ask for a confirmation first. |
| `abreast-check`'s fault `Split` | A primary and one backup that are cut off go on saving writes. | So they do if they reach the coordinator. Without etcd they must save none, and go on once they reach it again. |
| `tls::etcd_is_reached_with_a_certificate_and_not_without` | Two nodes whose etcd user may write no watermark take writes, and `status` says that there is none. | They refuse writes, and say why. Once the user is granted the prefix, the write is saved. |
| promise P54, `restored_etcd` | Once every member has started, the last write is there. | It must wait and say why, and the write is there after `resume`. |

`feature_checks.py` has a new scene, `waits_of_the_fault_model`, for the waits in P51, P53, P56 and P126.

## Tests that only set their scene in such a state

Their claims and verdicts are unchanged.

| change of scene | tests |
| --- | --- |
| `recover` gets `--nothing-was-put-back`. Where the story has put a disk back, that word is false, so the test's own guard must still do the work. | B360, B361, B362, B408, B469, B580, B581, B590, B647, B698, B705; the `recover` cases of B86 (`old_disks_have_a_witness.py`), B88, B107, B139, B140 and B247; B171; the promise checker's faults `etcd_value_lost` and `old_value`; in `crates/abreast/tests/contract`, three tests of `recover.rs`, two of `losses.rs` and one of `released_data.rs` |
| An operator confirms a remade or restored value as soon as `status` asks. Otherwise a script that passes on any stop would pass on that wait. | B4; B22 `remade`; the other cases of B88, B107, B139, B140 and B247; B85 `remade_value_cuts_short_history.py restored` |
| Only some members start, so an operator tells them to go on without the others. | B15, B190, B213, B289, B291, `lock_ends_early.py`; B133 (`plant_values`); B408, whose second history begins so; `losses::a_node_whose_epoch_an_old_value_has_used_again_…`; `scrub::trust_compares_a_node_that_missed_a_digest_though_nobody_remembers_the_dispute`; `crash_tests::nodes`; `clocks::no_lock_ends_early_when_a_third_node_settles_the_time` |
| `ready` has become strict, and the nodes are meant to halt, so the script waits with `primary`. | B3 `old_coordinator_value_loses_writes.py` |
| b learns of the new member, so its disk is put back with etcd. | B590 |
| The coordinator is put back too, where it had been away while two nodes saved a write. | `copied_folders::two_folders_that_are_put_back_stop_the_cluster_…`, whose name now ends in `though_the_coordinator_went_back_too` |

## Limits, and faults of libraries

These were open cases, which could not fail a run. Now they can.

| test | old claim | new claim |
| --- | --- | --- |
| B131 `join_is_missed.py shredded` | The value is served. | No wrong value is served. The cluster stops, names a position just before the write, and has all earlier data once the loss is accepted. |
| B658 `write_waits_for_two_zone_trips.py` | A write takes under 1.9 round trips. | Under 3.5, where the far zone's would be 5. With a second near backup (`control`, now a case), under 1.9. |
| B661 `old_cursor_starts_again.py swapped` | Each key is listed once. | Each key is listed once or twice, and no other is. |
| B199, B689, B704 | The stock library behaves. | That case is gone. The manual's ways round it stay as cases, and B199 gains `multi`. |
| B702 | Threads can share a caching client. | With a client for each thread, no value is 2.5 s old. |

## On the released program

On `9608effa`, the formerly open cases of B86, B460 and B582, and both of B711, serve without the saved writes. B84's acknowledges a write with no witness, and B710's saves no write between the stalls.
A script that gives the operator's word cannot set its scene on a release that lacks `resume`. To see such a script fail on its old bug, use its text from `9608effa`.
