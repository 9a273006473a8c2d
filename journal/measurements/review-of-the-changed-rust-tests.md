# Review of the Rust tests that changed with the fault model

The reviewer was a model, and wrote none of these changes. It compared `9608effa` with `eca5f304`, and with the authors' tables of [stories](stories-under-the-fault-model.md) and [tests of real nodes](scripts-under-the-fault-model.md).

The rule: a test that demanded what is now refused asserts the refusal, its reason, and that the saved write comes back. One that only needed a new scene keeps its claim, and still catches its weakening. None becomes looser in another way.

**It ran no test.** It could build nothing beside a timed CI, and the test program that it was to use had been deleted. So every finding is from reading, and it compiled none of its edits. [What came of them](#what-was-tightened) is at the end.

It read the diff of all 141 existing test functions that were edited, renamed, moved or deleted: 73 of the simulator, 46 under `src`, and 22 others. It read their changed helpers, the changes to `sim/src` and `check`, and the simulator's new stories.
It did not read the scripts, or new files of tests in other crates.

## Looser than the fault model requires

The worst come first.

### 1. The 7,000 random seeds may now stop for an operator

`seeds::the_promises_hold_under_random_faults` and `…while_zones_are_lost_and_changed` demanded a whole cluster once the faults had ended and every member had started.
`World::mend` now lets such a cluster stay stopped for 30 s, confirms whatever it asks, and passes. Only the forgetful seeds look at `counts.confirmations`, and only for a lower bound.
So a rule that is too wary would pass, though the manual says that a power cut with one lost disk needs no operator.

Add to both tests, with `MOST` just above what each counts today, or 0 if it counts none:

```rust
assert!(counts.confirmations <= MOST, "{counts:?}");
```

Better, let `mend` confirm only if two domains have lost or never had data, which is the one case in which `rule_out_rollback` may refuse with every member there.

### 2. `Split` does not assert the refusal

`saves_a_write` is false for a timeout, a dead node and any error. So a pair that hangs, or whose primary steps down, passes for one that refuses. Nothing demands that reads go on.
In `check/src/record/mod.rs` replace it with this, and in `split` ensure `refuses_writes(primary) && !refuses_reads(primary)`:

```rust
pub(crate) fn refuses_writes(&self, node: usize) -> bool {
    let reply = ask(self.shared.nodes[node], PATIENCE, &["SET", "probe", "1"]);
    reply.is_some_and(|reply| reply.error_code() == Some("NOREPLICAS"))
}
```

`PATIENCE` must outlast the 3 s for which a write may be held. Whether etcd is cut off at all is the toss of a coin, so `partitions_and_a_coordinator_outage` may never take this branch.

### 3. `tls::etcd_is_reached_with_a_certificate_and_not_without`

Its wait for `NOREPLICAS` skips any `OK`, and a node with no backup gives the same error. So nodes that saved writes with no third record could pass. The status must mention the watermark, but need not say that writes are refused. Before the grant, add:

```rust
wait_until("it says why", || status().contains("so writes are refused"));
assert!((0..2).filter_map(set).all(|reply| reply != "OK"));
```

The last step took exactly `OK`, and now takes any reply that contains it.

### 4. `rebuilds::a_new_log_that_has_confirmed_writes_waits_for_the_primary_to_return`

On even seeds c is started only if there is no weakening. The weakened run then waits for c under rule 2, whatever `GoBackUnasked` does. So 10 of its 20 seeds catch nothing. Start c in both:

```rust
if seed.is_multiple_of(2) {
    if weakening.is_none() {
        waits_for(&mut world, 0, &[2]).unwrap();
    }
    world.inject(Start(2));
}
```

### 5. Two crash tests of restores no longer tell which state was restored

They are `an_archive_with_a_manifest_is_whole_and_a_restored_folder_has_its_data` and `a_restored_folder_has_the_state_of_its_position_and_survives_a_power_loss`.
Their marks differ only in position, so `Mark { position: LEAP, ..mark(n) }` is the same for every `n`. A folder that comes back from the crash with the leap and without its data would pass.
After the start in each, assert that `abreast_store::inspect` of the folder's store has the digest of `manifest_of(&checkpoint_files(n))`, with `n` 2 and 5.

### 6. `rolling_upgrade` no longer has this build as the older one

Using the real release is a gain. But the refusals that it asserts are now all that release's. No Rust test has this build refuse a folder or an archive of a later format.
The promise scene `other_folders` covers the folder, and `levels.rs` a batch. Add a unit test of `data_dir/format.rs`, and one of `Manifest::read`, that expect `NewFormat` for `FormatLevel::NEWEST.0 + 1`.

### 7. `released_data::folders_of_0_3_open_after_a_crash_and_go_on`

`finish-upgrade` now comes before the second crash. So these folders never crash under this build at level 8, which is the state that can be rolled back. Repeat the last three lines of `assert_folders_open_and_go_on` before `finish-upgrade`.

### 8. `unattended::any_node_or_zone_is_lost_though_…`

It is new, and was shortened after B736. The outage is 3 s for every zone of several nodes, though only the loss of the primary's zone calls for an election. Keep 8 s for the others, and go nearer to the documented 5 s:

```rust
let outage = ms(if machines.len() > 1 && machines.contains(&0) { 4000 } else { 8000 });
```

### 9. `waits::confirm_in_vain` reports any surprise as a lost write

It gives `Promise::Saved` for any outcome but `StillBlocked`. A weakening then counts as losing a write if the command merely ends otherwise. Give `Promise::Recovers`, so that only the checker can say `Saved`. `losses::require` has long done the same, so this is slight.

## Is any one node or zone still lost with no operator?

- **A node: yes,** and it is tested with 8 s and 60 s without etcd.
- **A zone, while etcd answers: yes.** `any_zone_is_lost_with_its_disks_…` and `a_zone_that_is_cut_off_before_it_is_lost_…` are unchanged.
- **The primary's zone of several nodes, with etcd away for over 5 s: no longer.** That is tested to need no operator at 3 s and 3.5 s.

`zones::a_zone_that_is_cut_off_but_reaches_…` keeps its old 5 s scene, and there asserts the wait, its reason and the writes. So it follows the rule. But the promise itself is narrower.
`docs/operate/deploying.md` and the list in `docs/reference/contract.md` give the condition. The quoted fault model, `--zone` in `docs/reference/contract.md` and the README do not.

## What the tables leave out

- `World::mend`. The table calls the 7,000 seeds unchanged, and their judge is not.
- The change to that story of `zones.rs`, and that `unattended` now uses `IgnoreTouch` for zones. Only B736's entry has the shorter outages.
- The new `restores.rs`, `leaps.rs` and `forgetful_seeds.rs`, and the four runs with leaps in `losses::story`.
- Numbers 5 to 7, `positions_outgrow_32_bits` and the unit tests, which changed for other reasons than the five rules.

## As strict, or looser only by what was given up

| what | why |
| --- | --- |
| the pinned seeds | Each is only where a search begins, and must pass without its weakening. Four have rule 2 off, and `CountAnyStuckLog` has rule 1 off. A story catches each with no other rule off. For `ShrinkToOwnZone` that story shows a stop, not a loss. |
| the two stories of `lasting.rs` | The old scene still runs with every rule on. Other stories of that file catch both weakenings with rule 2 on. |
| `nor_a_node_that_reports_a_later_epoch` | It takes either of two reasons, where it asked for none, and now gets its writes back. |
| `IgnoreWatermark` | It weakens less, so it is harder to catch. Its two stories still demand a lost write on every seed. |
| the weakenings | Each in `Mutation::ALL` is named by a test of the simulator. Three went with the guess that they weakened. |
| `require_witness` | It is stricter: a status no longer excuses a write with no third record. |
| `positions_outgrow_32_bits` | The low 32 bits still wrap under load, and the start is now asserted. |
| `ScanRestart::Never` | The assertion went with the code. A scan that began on 0.3.0 may repeat keys, which P27 allows. Its other half is kept. |
| the four tests of `lull.rs` | They went with the code, whose guess is replaced by proof. |
| `a_write_is_held_for_three_seconds_in_all` | It no longer tests a reset, since the state is dropped with its request. |

The new forgetful seeds never end by bringing every node back. They show that no wrong answer is given, but not that a stop has a reason, or that it can be ended. Only stories show those.

## What was tightened

All nine, by another model, which changed no code of the product. None showed a fault of it.

| | the edit | against the review's |
| --- | --- | --- |
| 1 | At most 18 confirmations in 1,000 runs, and 23 with zones. | They count 69 in 5,000 and 35 in 2,000, where the review thought that there might be none. The bounds are a quarter more. |
| 2 | `Split` waits until a node of the pair answers `NOREPLICAS` and then serves a read. An acknowledged write fails it at once. | It polls, since one probe could fail on a slow machine. If the others elect a primary, as they can when the pair's backup is not yet back in the sync set, the fault has missed and is played again. The tests' seed does cut etcd off. |
| 3 | No write before the grant may get `OK`, the status must say that writes are refused, and the last reply must be exactly `OK`. | Every write is checked, not only the last. |
| 4 | c starts on even seeds, with or without the weakening. | The same. All 20 seeds catch it. |
| 5 | Both compare the digest of the folder's store after the crash. | The same. |
| 6 | `a_folder_of_a_later_format_is_refused_and_keeps_its_label` and `an_archive_of_a_later_format_is_refused`. | The first starts on a real folder, so that it covers the folder's own range of formats. |
| 7 | The folders crash before `finish-upgrade` too. | The same. |
| 8 | 4 s for the primary's zone of several nodes, and 8 s for all else. | The same. |
| 9 | `confirm_in_vain` gives `Recovers`. | One story had relied on `Saved`: the checker takes a clone's writes for the cluster's. It now says itself that the clone's data is served. |

The tests of real processes ran at least three times each, on a busy machine. One of eight runs of the partitions failed, well after its `Split`: etcd ended with `SIGHUP`.
The shell that had started the run exited just as etcd was frozen, [as has happened before](../decisions/strict-tests.md).

## What was not

- **`mend` still confirms whatever is asked.** To allow only two domains that are empty or have lost data, the simulator needs its own record of those, and there was no time to test one.
  Eight of the first 600 seeds ask. The three that were traced each had two or more members with nothing on their disks, which is the documented case.
- **The bounds of number 1 are near chance.** A change that deals every seed a new run moves those counts by about 8 and 6, and the room is 21 and 11. If one fails, trace the seeds that ask before blaming a rule.
- **A `Split` that is played again tosses its coin again,** so it may end without the refusal.
- **The new assertions were not seen to fail against a broken product,** but for the weakenings of numbers 4, 8 and 9.
- `losses::require` still gives `Saved` for whatever a story demands.
