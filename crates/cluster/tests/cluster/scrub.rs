//! One wrong value in a store that is otherwise right, of this history, and never written again.
//! Only a comparison of the state can find it.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use abreast_cluster::{BackupError, MemberStatus, RequestError, StoreHealth, Timing, Tuning};
use abreast_log::{Batch, Mark, Point, Record, Slice, Write};
use abreast_store::{Options, Store};
use abreast_view::HEADER;

use crate::harness::{Cluster, eventually, get, name, unsuspecting, value};

const KEYS: u64 = 2000;
const WRONG_KEY: [u8; 8] = 7_u64.to_be_bytes();
const NEVER: Duration = Duration::from_secs(3600);

/// An idle cluster, whose scrub takes a slice of about `scrub_bytes` each `scrub_interval`.
fn start(scrub_interval: Duration, scrub_bytes: u64, link_rate: Option<u32>) -> Cluster {
    let mut tuning = Tuning { scrub_interval, scrub_bytes, ..unsuspecting() };
    // It also spaces a node's rebuilds.
    tuning.timing.poll = Timing::default().poll;
    let mut cluster = Cluster::start_with(tuning, link_rate);
    cluster.write(KEYS);
    cluster.check();
    cluster
}

/// The store has about 1.1 MB, so a pass takes some ten slices.
fn start_scrubbing() -> Cluster {
    start(Duration::from_millis(100), 128 << 10, None)
}

/// Slices are so few and small that only `verify` will find the wrong value.
fn start_without_scrubbing() -> Cluster {
    start(NEVER, 0, None)
}

/// Restarts a backup on a store that has its mark, and its data but for one bit.
fn plant(cluster: &mut Cluster, index: usize) {
    plant_bits(cluster, index, 1);
}

fn plant_bits(cluster: &mut Cluster, index: usize, bits: u8) {
    let dir = cluster.dir(index).join("store");
    let hash_secret = serde_json::from_value(cluster.stored()["hash_secret"].take()).unwrap();
    let open = || Store::open(&dir, Options { memory: 32 << 20, hash_secret }, |_| {}).unwrap();
    cluster.kill(index);
    let mark = open().checkpointed();
    fs::remove_dir_all(&dir).unwrap();

    let store = open();
    let records = vec![Record::default(); mark.position.0 as usize];
    let batch = Batch::new(records, mark, Point::Checkpoint);
    for (key, mut value) in (0..KEYS).map(|key| (key.to_be_bytes(), value(key))) {
        value[0] ^= bits * u8::from(key == WRONG_KEY);
        let write = Write::Object { key: &key, field: HEADER, value: Some(&value) };
        store.install(batch.header(), &[store.change(mark.position, write)]);
    }
    store.publish(batch.header());
    eventually(|| (store.checkpointed() == mark).then_some(()));
    store.close();
    // The digest of that checkpoint would give it away.
    fs::write(dir.join("digests.json"), format!(r#"{{"overruled":{}}}"#, mark.position.0)).unwrap();
    cluster.launch(index);
}

fn own_status(cluster: &Cluster, index: usize) -> MemberStatus {
    eventually(|| cluster.node(index).status().member(&name(index)).cloned())
}

/// Waits until exactly the `suspects` are, in every node's view.
#[track_caller]
fn await_suspects(cluster: &Cluster, suspects: &[usize]) {
    let due = |index| match suspects.contains(&index) {
        true => StoreHealth::Suspect,
        false => StoreHealth::Sound,
    };
    let is_due = |members: &[MemberStatus]| {
        members.iter().filter(|m| m.reachable).map(|m| m.store).eq((0..4).map(due))
    };
    eventually(|| (0..4).all(|i| is_due(&cluster.node(i).status().members)).then_some(()));
    assert!(suspects.iter().all(|index| cluster.node(*index).service().is_none()));
}

fn was_replaced(cluster: &Cluster) -> [bool; 4] {
    [0, 1, 2, 3].map(|index| cluster.dir(index).join("kept").exists())
}

fn switch_to(cluster: &Cluster, index: usize) {
    let switchover = || cluster.node(index).switchover(Some(name(index)));
    eventually(|| cluster.runtime.block_on(switchover()).ok());
    cluster.settle();
}

fn trust(cluster: &Cluster, index: usize) -> Vec<String> {
    let mut rebuilt = cluster.runtime.block_on(cluster.node(0).trust(name(index))).unwrap();
    rebuilt.sort();
    rebuilt
}

/// Gives a backup a copy of the primary's store.
fn copy_primary_to(cluster: &Cluster, index: usize) {
    cluster.runtime.block_on(cluster.node(index).rebuild(name(index))).unwrap();
    let (source, _) = eventually(|| own_status(cluster, index).copied_from);
    assert_eq!(source, name(cluster.primary().0));
    cluster.settle();
    fs::remove_dir_all(cluster.dir(index).join("kept")).unwrap();
}

fn fail_to_verify(cluster: &Cluster) {
    fail_to_verify_on(cluster, 0);
}

/// Only the node that is asked is sure to have heard every digest when this returns.
fn fail_to_verify_on(cluster: &Cluster, index: usize) {
    assert!(!cluster.runtime.block_on(cluster.node(index).verify()).unwrap().passed());
}

#[test]
fn an_idle_cluster_finds_the_wrong_value_and_overwrites_nothing_until_it_is_told() {
    let mut cluster = start_scrubbing();
    plant(&mut cluster, 1);
    await_suspects(&cluster, &[1]);
    assert_eq!(own_status(&cluster, 1).scrub.last_pass, None);

    // The others go on through whole passes.
    for _ in 0..2 {
        let before = own_status(&cluster, 2).scrub.last_pass;
        eventually(|| (own_status(&cluster, 2).scrub.last_pass != before).then_some(()));
    }
    await_suspects(&cluster, &[1]);
    assert_eq!(
        (was_replaced(&cluster), own_status(&cluster, 1).scrub.last_pass),
        ([false; 4], None)
    );

    assert_eq!(trust(&cluster, 0), [name(1)]);
    eventually(|| own_status(&cluster, 1).scrub.last_pass);
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, true, false, false]);
}

#[test]
fn a_wrong_primary_and_its_copy_give_way_to_two_independent_nodes() {
    let mut cluster = start_without_scrubbing();
    plant(&mut cluster, 1);
    switch_to(&cluster, 1);
    copy_primary_to(&cluster, 3);
    assert_ne!(get(&cluster.node(3).service().unwrap(), &WRONG_KEY), Some(value(7)));

    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1, 3]);
    assert_eq!(get(&cluster.primary().1, &WRONG_KEY), Some(value(7)));
    cluster.write(100);
    assert_eq!(was_replaced(&cluster), [false; 4]);

    assert_eq!(trust(&cluster, 2), [name(1), name(3)]);
    cluster.check();
}

#[test]
fn the_one_right_store_outlives_three_wrong_ones_and_a_restart_and_can_be_trusted() {
    let mut cluster = start_without_scrubbing();
    plant(&mut cluster, 1);
    switch_to(&cluster, 1);
    (2..4).for_each(|index| copy_primary_to(&cluster, index));

    fail_to_verify(&cluster);
    await_suspects(&cluster, &[0]);
    let archive = cluster.runtime.block_on(cluster.node(1).backup());
    assert!(matches!(archive, Err(BackupError::Unconfirmed)), "{archive:?}");
    cluster.kill(0);
    cluster.launch(0);
    cluster.write(100);
    await_suspects(&cluster, &[0]);
    assert_eq!(was_replaced(&cluster), [false; 4]);

    assert_eq!(trust(&cluster, 0), [1, 2, 3].map(name));
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, true, true, true]);
}

#[test]
fn when_the_primary_is_the_wrong_one_an_operator_can_rebuild_it() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    plant(&mut cluster, 1);
    (2..4).for_each(|index| copy_primary_to(&cluster, index));
    switch_to(&cluster, 1);
    fail_to_verify_on(&cluster, 1);
    await_suspects(&cluster, &[0, 2, 3]);
    cluster.runtime.block_on(cluster.node(1).rebuild(name(1))).unwrap();
    cluster.write(100);
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, true, false, false]);
}

#[test]
fn a_rebuild_of_the_primary_does_not_choose_among_backups_that_differ() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 2);
    plant(&mut cluster, 1);
    plant_bits(&mut cluster, 0, 2);
    copy_primary_to(&cluster, 3);
    switch_to(&cluster, 1);
    fail_to_verify_on(&cluster, 1);
    await_suspects(&cluster, &[0, 2, 3]);
    cluster.runtime.block_on(cluster.node(1).rebuild(name(1))).unwrap_err();

    eventually(|| cluster.runtime.block_on(cluster.node(2).trust(name(2))).ok());
    cluster.check();
    assert_eq!(was_replaced(&cluster), [true, true, false, false]);
}

#[test]
fn trust_of_a_stopped_node_clears_no_other_without_comparing_it() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    plant(&mut cluster, 1);
    plant_bits(&mut cluster, 2, 2);
    switch_to(&cluster, 1);
    copy_primary_to(&cluster, 3);
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[0, 2]);
    // As if the scrub had since pushed out the digest that showed it.
    let end = cluster.primary().1.store.readable().position.0;
    cluster.kill(2);
    fs::write(cluster.dir(2).join("store/digests.json"), format!(r#"{{"overruled":{end}}}"#))
        .unwrap();
    cluster.launch(2);
    await_suspects(&cluster, &[0, 2]);

    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    let first_answer = eventually(|| get(&*cluster.node(2).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
    cluster.check();
}

/// Stops a backup, and deletes its digests and what it had concluded, as if it had missed them.
fn forget_digests(cluster: &mut Cluster, index: usize) {
    let end = cluster.primary().1.store.readable().position.0;
    cluster.kill(index);
    let dir = cluster.dir(index).join("store");
    _ = fs::remove_file(dir.join("health.json"));
    fs::write(dir.join("digests.json"), format!(r#"{{"overruled":{end}}}"#)).unwrap();
}

#[test]
fn trust_compares_a_sound_node_that_has_not_given_the_digest_in_dispute() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    [1, 3].into_iter().for_each(|index| plant(&mut cluster, index));
    cluster.settle();
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1, 3]);
    forget_digests(&mut cluster, 3);
    cluster.launch(3);
    await_suspects(&cluster, &[1]);

    assert_eq!(trust(&cluster, 0), [name(1)]);
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, true, false, true]);
}

#[test]
fn trust_compares_a_node_that_missed_a_digest_though_nobody_remembers_the_dispute() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    [1, 3].into_iter().for_each(|index| plant(&mut cluster, index));
    cluster.settle();
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1, 3]);
    forget_digests(&mut cluster, 3);
    // Restarted nodes elect nobody without a member of the sync set, even at an operator's word.
    cluster.kill(1);
    cluster.settle();
    [0, 2].into_iter().for_each(|index| cluster.kill(index));
    [0, 2, 3].into_iter().for_each(|index| cluster.launch(index));
    eventually(|| cluster.runtime.block_on(cluster.node(0).resume()).ok());
    eventually(|| cluster.node(3).service());
    eventually(|| cluster.node(0).status().member(&name(3)).filter(|it| it.reachable).map(drop));

    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
}

#[test]
fn trust_compares_a_node_that_missed_a_digest_though_nobody_leads_or_remembers_the_dispute() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    [1, 3].into_iter().for_each(|index| plant(&mut cluster, index));
    cluster.settle();
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1, 3]);
    forget_digests(&mut cluster, 3);
    (0..3).for_each(|index| cluster.kill(index));
    [0, 2, 3].into_iter().for_each(|index| cluster.launch(index));
    eventually(|| cluster.node(0).status().member(&name(3)).filter(|it| it.reachable).map(drop));

    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    cluster.launch(1);
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
}

#[test]
fn trust_compares_a_node_that_missed_a_digest_though_the_asked_node_has_restarted() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    [1, 3].into_iter().for_each(|index| plant(&mut cluster, index));
    cluster.settle();
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1, 3]);
    forget_digests(&mut cluster, 3);
    cluster.kill(1);
    cluster.launch(3);
    cluster.settle();
    cluster.kill(0);
    cluster.launch(0);
    cluster.settle();
    eventually(|| cluster.node(3).service());
    eventually(|| cluster.node(0).status().member(&name(3)).filter(|it| it.reachable).map(drop));

    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
}

/// Node 0 leads. Node 1 was stopped and is down. Node 3 shares its fault, missed that digest, and serves.
fn start_with_unnoticed_fault() -> Cluster {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    [1, 3].into_iter().for_each(|index| plant(&mut cluster, index));
    cluster.settle();
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1, 3]);
    forget_digests(&mut cluster, 3);
    cluster.kill(1);
    cluster.launch(3);
    cluster.settle();
    cluster
}

/// Asks a node to trust itself, once it hears all that run. Node 3 must then serve no wrong value.
#[track_caller]
fn assert_trust_stops_the_fault(cluster: &Cluster, index: usize) {
    let hears = |it| cluster.node(index).status().member(&name(it)).is_some_and(|it| it.reachable);
    eventually(|| cluster.running().all(hears).then_some(()));
    eventually(|| cluster.runtime.block_on(cluster.node(index).trust(name(index))).ok());
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
}

#[test]
fn trust_of_a_fresh_copy_clears_no_node_without_comparing_it() {
    let mut cluster = start_with_unnoticed_fault();
    cluster.kill(2);
    cluster.launch(2);
    cluster.settle();
    copy_primary_to(&cluster, 2);
    assert_trust_stops_the_fault(&cluster, 2);
}

#[test]
fn trust_compares_a_node_though_every_node_has_forgotten_the_digest_in_dispute() {
    let mut cluster = start_with_unnoticed_fault();
    // As if the scrub had since pushed it out of those that are saved.
    for index in [2, 0] {
        switch_to(&cluster, 2 - index);
        forget_digests(&mut cluster, index);
        cluster.launch(index);
        cluster.settle();
    }
    switch_to(&cluster, 0);
    assert_trust_stops_the_fault(&cluster, 0);
}

#[test]
fn trust_compares_a_node_that_missed_a_digest_though_the_stopped_one_has_been_rebuilt() {
    let mut cluster = start_with_unnoticed_fault();
    cluster.launch(1);
    await_suspects(&cluster, &[1]);
    copy_primary_to(&cluster, 1);
    assert_trust_stops_the_fault(&cluster, 0);
}

#[test]
fn trust_after_a_verify_leaves_the_nodes_that_agree_in_service() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    plant(&mut cluster, 1);
    cluster.settle();
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[1]);
    let services = [0, 2, 3].map(|index| cluster.node(index).service().unwrap());

    assert_eq!(trust(&cluster, 2), [name(1)]);
    assert!(services.iter().all(|service| !service.progress().borrow().ended));
}

/// Node 0 leads, and node 2 is a copy that has matched nobody yet. Returns where the coordinator is.
fn start_with_fresh_copy_and_no_coordinator() -> (Cluster, PathBuf) {
    let cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    copy_primary_to(&cluster, 2);
    let away = take_coordinator_away(&cluster);
    (cluster, away)
}

fn take_coordinator_away(cluster: &Cluster) -> PathBuf {
    let away = cluster.coordinator_dir().with_extension("away");
    fs::rename(cluster.coordinator_dir(), &away).unwrap();
    eventually(|| cluster.node(0).status().lacks_coordinator.then_some(()));
    away
}

#[test]
fn trust_stops_no_uncompared_primary_for_a_node_that_cannot_take_over() {
    let (cluster, _) = start_with_fresh_copy_and_no_coordinator();
    let service = cluster.node(0).service().unwrap();
    let outcome = cluster.runtime.block_on(cluster.node(0).trust(name(2)));
    assert_eq!(outcome, Err(RequestError::CannotTakeOver(name(2))));

    assert!(cluster.runtime.block_on(cluster.node(0).verify()).unwrap().passed());
    assert!(trust(&cluster, 2).is_empty());
    assert!(!service.progress().borrow().ended);
}

#[test]
fn while_a_member_is_down_trust_compares_a_right_primary_and_leaves_it_in_service() {
    let (mut cluster, _) = start_with_member_down_and_no_coordinator(0);
    let service = cluster.node(0).service().unwrap();
    assert!(trust(&cluster, 2).is_empty());
    cluster.write(10);
    assert!(!service.progress().borrow().ended);
}

#[test]
fn while_a_member_is_down_trust_compares_a_wrong_primary_and_stops_it() {
    let (cluster, away) = start_with_member_down_and_no_coordinator(1);
    assert!(trust(&cluster, 2).contains(&name(0)));
    eventually(|| cluster.node(0).service().is_none().then_some(()));

    fs::rename(away, cluster.coordinator_dir()).unwrap();
    for index in [0, 2, 3] {
        let first_answer = eventually(|| get(&*cluster.node(index).service()?, &WRONG_KEY));
        assert!(first_answer == value(7));
    }
}

/// Node 0 leads with these `wrong_bits`, and has matched nobody since. Node 1 is down.
fn start_with_member_down_and_no_coordinator(wrong_bits: u8) -> (Cluster, PathBuf) {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 2);
    plant_bits(&mut cluster, 0, wrong_bits);
    switch_to(&cluster, 0);
    cluster.kill(1);
    eventually(|| (!cluster.node(0).status().member(&name(1))?.in_sync_set).then_some(()));
    let away = take_coordinator_away(&cluster);
    (cluster, away)
}

#[test]
fn a_trusted_node_withdraws_the_doubt_that_it_had_raised_against_itself() {
    let (cluster, away) = start_with_fresh_copy_and_no_coordinator();
    trust(&cluster, 0);
    eventually(|| (own_status(&cluster, 2).store == StoreHealth::Suspect).then_some(()));
    // Nothing shows that it has raised the doubt, which takes it a tenth of a second.
    thread::sleep(Duration::from_millis(300));
    cluster.runtime.block_on(cluster.node(2).trust(name(2))).unwrap();

    fs::rename(away, cluster.coordinator_dir()).unwrap();
    eventually(|| (cluster.primary().0 == 2).then_some(()));
    cluster.check();
}

#[test]
fn an_empty_node_cannot_be_trusted() {
    let mut cluster = start_without_scrubbing();
    (0..4).for_each(|index| cluster.kill(index));
    fs::remove_dir_all(cluster.dir(3)).unwrap();
    (2..4).for_each(|index| cluster.launch(index));
    eventually(|| {
        let refusal = cluster.runtime.block_on(cluster.node(2).trust(name(3))).unwrap_err();
        refusal.to_string().contains("has no store").then_some(())
    });
}

#[test]
fn members_that_trust_passed_over_serve_nothing_until_they_have_been_compared() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    plant(&mut cluster, 3);
    (2..4).for_each(|index| cluster.kill(index));
    cluster.settle();
    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());

    (2..4).for_each(|index| cluster.launch(index));
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, false, false, true]);
    eventually(|| {
        let members = cluster.stored()["config"]["members"].take();
        members.as_array().unwrap().iter().all(|member| member["doubt"].is_null()).then_some(())
    });
}

#[test]
fn a_node_whose_cache_is_wrong_fails_verify_and_serves_nothing_until_it_is_restarted() {
    let mut cluster = start_without_scrubbing();
    let (primary, service) = cluster.primary();
    // No checkpoint looks at this position again.
    let (store, end) = (&service.store, service.store.checkpointed());
    let write = Write::Object { key: &WRONG_KEY, field: HEADER, value: Some(b"wrong") };
    let batch = Batch::new([Record::default()], end, Point::Plain);
    eventually(|| {
        store.install(batch.header(), &[store.change(end.position, write)]);
        // It may have been evicted before it was compared.
        let verification = cluster.runtime.block_on(cluster.node(0).verify()).unwrap();
        let failed = verification.members.iter().filter(|member| member.digest.is_err());
        failed.map(|member| member.name.clone()).eq([name(primary)]).then_some(())
    });
    await_suspects(&cluster, &[primary]);
    // That would have all the right stores replaced, and leave nobody to serve.
    assert!(cluster.runtime.block_on(cluster.node(primary).trust(name(primary))).is_err());
    cluster.write(100);

    drop(service);
    cluster.kill(primary);
    cluster.launch(primary);
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false; 4]);
}

/// Node 0 alone is right, and suspect. Node 1 is the primary.
fn start_outnumbered() -> Cluster {
    let mut cluster = start(NEVER, 0, Some(32 << 20));
    plant(&mut cluster, 1);
    switch_to(&cluster, 1);
    (2..4).for_each(|index| copy_primary_to(&cluster, index));
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[0]);
    cluster
}

/// Trusts node 0. The backups hear of it, and the message to the primary is lost.
fn trust_without_telling_the_primary(cluster: &Cluster) {
    cluster.set_refuses_calls(1, true);
    cluster.runtime.block_on(cluster.node(0).trust(name(0))).unwrap_err();
    cluster.set_refuses_calls(1, false);
}

/// Waits until a node says that it has refused a copy. No node may have taken one.
#[track_caller]
fn await_refusal(cluster: &Cluster, index: usize) {
    let words = format!("{} refuses a copy", name(index));
    eventually(|| {
        assert_eq!(was_replaced(cluster), [false; 4]);
        cluster.node(index).status().troubles.into_iter().find(|it| it.contains(&words))
    });
}

#[test]
fn a_wrong_primary_that_has_not_heard_the_verdict_rebuilds_nobody() {
    let mut cluster = start_outnumbered();
    trust_without_telling_the_primary(&cluster);
    (2..4).for_each(|index| await_refusal(&cluster, index));
    cluster.kill(2);
    cluster.launch(2);
    await_refusal(&cluster, 2);
    // So far only the primary is known to have heard from the new process.
    eventually(|| cluster.node(0).status().member(&name(2)).filter(|it| it.reachable).map(drop));

    assert_eq!(trust(&cluster, 0), [1, 2, 3].map(name));
    cluster.check();
}

#[test]
fn half_a_trust_condemns_no_right_store_while_the_trusted_one_is_down() {
    let mut cluster = start(NEVER, 0, Some(32 << 20));
    switch_to(&cluster, 0);
    plant(&mut cluster, 1);
    (2..4).for_each(|index| copy_primary_to(&cluster, index));
    switch_to(&cluster, 1);
    fail_to_verify(&cluster);
    await_suspects(&cluster, &[0, 2, 3]);
    trust_without_telling_the_primary(&cluster);
    cluster.kill(0);
    // Each waits as long for node 0 as do the comparisons that the other two begin.
    (0..2).for_each(|_| drop(cluster.runtime.block_on(cluster.node(2).verify())));
    assert_eq!([2, 3].map(|index| own_status(&cluster, index).store), [StoreHealth::Suspect; 2]);
    assert_eq!(was_replaced(&cluster), [false; 4]);

    cluster.launch(0);
    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, true, false, false]);
}

#[test]
fn a_wrong_copy_that_was_under_way_before_the_verdict_is_not_installed() {
    let mut cluster = start_outnumbered();
    // The copy must be well over the mebibyte that the link lets through.
    cluster.write(KEYS);
    fail_to_verify(&cluster);
    let stall = cluster.link_gate.write();
    cluster.runtime.block_on(cluster.node(2).rebuild(name(2))).unwrap();
    eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(2).join("scratch")).unwrap().flatten();
        fs::read_dir(scratches.next()?.path()).ok()?.flatten().next()
    });
    trust_without_telling_the_primary(&cluster);
    drop(stall);
    await_refusal(&cluster, 2);

    assert_eq!(trust(&cluster, 0), [1, 2, 3].map(name));
    cluster.check();
}

/// Here only the first record of each epoch ends in a slice, and each slice is one bucket.
#[test]
fn the_scrub_keeps_its_place_across_elections_and_restarts() {
    let mut cluster = start_without_scrubbing();
    let readable = |cluster: &Cluster| cluster.primary().1.store.readable();
    let await_matched = |cluster: &Cluster, least| {
        eventually(|| (own_status(cluster, 2).scrub.matched_buckets >= least).then_some(()));
    };
    let is_later = |before: Mark, after: Mark| {
        (before.scrub_cursor + 1..Slice::BUCKETS / 100).contains(&after.scrub_cursor)
    };
    let first = readable(&cluster);
    // Any node may have won the first election, and a switch to itself would be none.
    switch_to(&cluster, if cluster.primary().0 == 1 { 0 } else { 1 });
    let second = readable(&cluster);
    assert!(is_later(first, second), "{first:?} {second:?}");
    // Until the `verify` has ended a pass, the slice that has matched may be the first epoch's.
    let last_pass = eventually(|| own_status(&cluster, 2).scrub.last_pass);
    await_matched(&cluster, 1);

    (0..4).for_each(|index| cluster.kill(index));
    (0..4).for_each(|index| cluster.launch(index));
    cluster.settle();
    assert!(is_later(second, readable(&cluster)));
    await_matched(&cluster, 2);
    assert_eq!(own_status(&cluster, 2).scrub.last_pass, Some(last_pass));
}

#[test]
fn a_store_that_was_no_member_during_trust_is_compared_when_it_is_added_again() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    plant(&mut cluster, 3);
    cluster.kill(3);
    eventually(|| cluster.runtime.block_on(cluster.node(0).remove_member(name(3))).ok());
    // So that `trust` has something to record.
    cluster.kill(2);
    cluster.settle();
    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());

    let added = cluster.node(0).add_member(name(3), cluster.addresses[3].clone());
    cluster.runtime.block_on(added).unwrap();
    (2..4).for_each(|index| cluster.launch(index));
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, false, false, true]);
}

#[test]
fn a_trust_that_finds_all_members_agreeing_still_passes_over_a_removed_one() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    plant(&mut cluster, 3);
    cluster.kill(3);
    eventually(|| cluster.runtime.block_on(cluster.node(0).remove_member(name(3))).ok());
    cluster.settle();
    assert!(trust(&cluster, 0).is_empty());
    (0..3).for_each(|index| cluster.kill(index));
    (0..3).for_each(|index| cluster.launch(index));

    let add = || cluster.node(0).add_member(name(3), cluster.addresses[3].clone());
    eventually(|| cluster.runtime.block_on(add()).ok());
    cluster.launch(3);
    let first_answer = eventually(|| get(&*cluster.node(3).service()?, &WRONG_KEY));
    assert!(first_answer == value(7));
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false, false, false, true]);
}

#[test]
fn an_empty_member_that_is_added_after_trust_is_never_in_doubt() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    cluster.kill(3);
    cluster.settle();
    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    eventually(|| cluster.runtime.block_on(cluster.node(0).remove_member(name(3))).ok());
    fs::remove_dir_all(cluster.dir(3)).unwrap();

    let added = cluster.node(0).add_member(name(3), cluster.addresses[3].clone());
    cluster.runtime.block_on(added).unwrap();
    cluster.launch(3);
    eventually(|| {
        assert_ne!(own_status(&cluster, 3).store, StoreHealth::Suspect);
        get(&*cluster.node(3).service()?, &WRONG_KEY)
    });
    cluster.check();
}

#[test]
fn trusting_one_node_and_then_one_that_it_passed_over_leaves_no_right_node_stopped() {
    let mut cluster = start_without_scrubbing();
    switch_to(&cluster, 0);
    (2..4).for_each(|index| cluster.kill(index));
    cluster.settle();
    eventually(|| cluster.runtime.block_on(cluster.node(0).trust(name(0))).ok());
    (0..2).for_each(|index| cluster.kill(index));
    (2..4).for_each(|index| cluster.launch(index));
    eventually(|| cluster.runtime.block_on(cluster.node(2).trust(name(2))).ok());
    (2..4).for_each(|index| cluster.kill(index));
    (0..4).for_each(|index| cluster.launch(index));
    await_suspects(&cluster, &[]);
    cluster.write(100);
    cluster.check();
    assert_eq!(was_replaced(&cluster), [false; 4]);
}
