//! The ways in which a store on a full disk comes by room.

use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_engine::Lsm;
use abreast_log::{Batch, Epoch, Mark, Point, Position, Record, RecordBuilder, Write};
use abreast_store::{Digest, Error, IoMode, Options, Piece, Store};
use abreast_vfs::sim::SimDisk;
use abreast_view::{ByName, HEADER, HashSecret, Interrupted};
use rand::prelude::*;

fn open(disk: &SimDisk) -> Arc<Store> {
    let options = Options::with_public_secret(64 << 20);
    Store::open_with(&Lsm::new(disk.vfs()), "/store".as_ref(), options, |_| {}).unwrap()
}

/// The end and the digest of a closed store.
fn saved(disk: &SimDisk) -> Result<(Position, Digest), Error> {
    let found =
        abreast_store::inspect(&Lsm::new(disk.vfs()), "/store".as_ref(), &HashSecret::PUBLIC)?;
    Ok((found.mark.position, found.digest))
}

fn wait_until(is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(120), "it did not come about");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Publishes a record that asks for a checkpoint.
fn publish<'a>(store: &Store, writes: impl IntoIterator<Item = Write<'a>>) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, Point::Checkpoint);
    let changes = Vec::from_iter(writes.into_iter().map(|write| store.change(end.position, write)));
    store.install(batch.header(), &changes);
    store.publish(batch.header());
}

fn save<'a>(store: &Store, writes: impl IntoIterator<Item = Write<'a>>) {
    publish(store, writes);
    wait_until(|| store.stats().checkpoints_due == 0);
}

/// Each of 300 keys is there with this chance, and so is its header and each of its members.
fn save_random(store: &Store, chance: f64, rng: &mut StdRng) {
    const FIELDS: [&[u8]; 4] = [HEADER, b"a", b"ab", b"b"];
    let keys = (0..300).filter(|_| rng.random_bool(chance)).map(|it| it.to_string());
    let keys = Vec::from_iter(keys);
    let objects = keys.iter().flat_map(|key| FIELDS.map(|field| (key.as_bytes(), field)));
    let write = |(key, field)| {
        let value = FIELDS.choose(rng).copied();
        rng.random_bool(chance).then_some(Write::Object { key, field, value })
    };
    save(store, objects.filter_map(write));
}

fn listing(store: &Store) -> Vec<Piece> {
    let mut pieces = Vec::new();
    let keep = |piece| {
        pieces.push(piece);
        true
    };
    store.list_checkpoint(keep).unwrap();
    pieces
}

fn take(store: &Store, pieces: Vec<Piece>) -> Result<(), Error> {
    let mut pieces = pieces.into_iter();
    store.take_difference(|| pieces.next(), |_, commit| commit())?
}

#[test]
fn a_difference_turns_any_store_into_a_smaller_one() {
    for seed in 0..8 {
        let (rng, disks) = (&mut StdRng::seed_from_u64(seed), [1, 2].map(SimDisk::new));
        let [source, receiver] = disks.each_ref().map(open);
        (0..seed % 3).for_each(|_| save_random(&source, 0.4, rng));
        (0..3).for_each(|_| save_random(&receiver, 0.6, rng));
        take(&receiver, listing(&source)).unwrap();
        source.close();
        assert_eq!(saved(&disks[1]).unwrap(), saved(&disks[0]).unwrap(), "seed {seed}");
    }
}

#[test]
fn a_difference_that_is_damaged_or_no_gain_or_does_not_fit_leaves_the_store_as_it_was() {
    let (rng, disks) = (&mut StdRng::seed_from_u64(1), [1, 2].map(SimDisk::new));
    save_random(&open(&disks[1]), 0.9, rng);
    let before = saved(&disks[1]).unwrap();
    let [source, receiver] = disks.each_ref().map(open);
    save_random(&source, 0.5, rng);

    let cut_short = |at: usize| {
        let mut pieces = listing(&source);
        pieces.remove(at);
        pieces
    };
    for pieces in [cut_short(0), cut_short(1), listing(&receiver)] {
        assert!(matches!(take(&receiver, pieces), Err(Error::Difference(_))));
    }
    disks[1].set_capacity(0);
    assert!(take(&receiver, listing(&source)).unwrap_err().is_no_space());
    receiver.close();
    assert_eq!(saved(&disks[1]).unwrap(), before);
}

/// A store of 20 MB on a disk with 6 MiB free, in which deletions with 12 MB of names are yet to be saved.
fn with_unfit_deletions(disk: &SimDisk, is_full: bool) -> Arc<Store> {
    let (store, rng) = (open(disk), &mut StdRng::seed_from_u64(1));
    let names = Vec::from_iter((0..5000).map(|_| rng.random::<[u8; 4000]>()));
    let writes = |count, value| {
        names[..count].iter().map(move |it| Write::Object { key: &it[..2], field: it, value })
    };
    save(&store, writes(5000, Some(b"value")));
    if is_full {
        disk.set_capacity(store.disk_bytes() + (6 << 20));
        store.note_shortage(true);
    }
    publish(&store, writes(3000, None));
    store
}

#[test]
fn deletions_that_do_not_fit_make_their_own_room() {
    let [roomy, full] = [false, true].map(|is_full| {
        let disk = SimDisk::new(1);
        let store = with_unfit_deletions(&disk, is_full);
        wait_until(|| store.stats().checkpoints_due == 0);
        store.close();
        (saved(&disk).unwrap(), open(&disk).earlier_checkpoints().to_vec())
    });
    assert_eq!(full, roomy);
}

/// What is in the way is a new value, so the store stays incomplete until the disk grows.
#[test]
fn a_store_with_deletions_ahead_is_never_taken_for_whole_and_its_log_completes_it() {
    let noise = Vec::from_iter(StdRng::seed_from_u64(1).random_iter::<u8>().take(8 << 20));
    let write = |key, value| Write::Object { key, field: HEADER, value };
    let unfit = [write(b"old", None), write(b"new", Some(&noise[..]))];
    let has_old =
        |store: &Store| store.snapshot(IoMode::Blocking).get(b"old", HEADER, &mut Vec::new());
    let disk = SimDisk::new(1);
    let store = open(&disk);
    save(&store, [write(b"old", Some(b"value"))]);
    disk.set_capacity(4 << 20);
    store.note_shortage(true);
    publish(&store, unfit);
    wait_until(|| !store.export().unwrap().is_complete);
    assert_eq!(has_old(&store), Ok(false));
    assert!(store.read_checkpoint(Position::ZERO, |_| ()).is_none());
    store.close();
    disk.set_capacity(1 << 30);
    assert!(matches!(saved(&disk), Err(Error::Incomplete)));

    // Another history has no such deletion.
    let store = open(&disk);
    assert_eq!(has_old(&store), Err(Interrupted::SnapshotTooOld));
    assert!(matches!(store.pin_checkpoint(&|| true, |_| Ok(())), Err(Error::Incomplete)));
    let end = Mark { position: Position(2), epoch: Epoch(1), ..Mark::default() };
    store.publish(Batch::new([Record::default()], end, Point::Checkpoint).header());
    assert!(has_old(&store).is_err());
    store.close();

    let store = open(&disk);
    save(&store, unfit);
    assert_eq!(has_old(&store), Ok(false));
    store.close();
    let digest = Digest::of(&HashSecret::PUBLIC, b"new", HEADER, &noise);
    assert_eq!(saved(&disk).unwrap(), (Position(2), digest));
}

#[test]
fn a_checkpoint_is_owed_only_what_is_not_on_the_disk() {
    let rng = &mut StdRng::seed_from_u64(1);
    let values = Vec::from_iter((0..2000).map(|_| rng.random::<[u8; 4000]>()));
    let writes =
        values.iter().map(|it| Write::Object { key: &it[..8], field: HEADER, value: Some(it) });
    let mut record = RecordBuilder::default();
    writes.clone().for_each(|write| record.push(write));
    let end = Mark { position: Position(1), ..Mark::default() };
    let batch = Batch::new([record.record()], end, Point::Checkpoint);
    let disk = SimDisk::new(1);
    let store = open(&disk);
    disk.set_capacity(4 << 20);
    // It waits for this reader once it has written its files.
    let reader = store.snapshot(IoMode::Blocking);
    let changes = Vec::from_iter(writes.map(|write| store.change(end.position, write)));
    store.install(batch.header(), &changes);
    store.publish(batch.header());
    wait_until(|| store.is_out_of_space() && store.unwritten_bytes() >= 8_000_000);
    disk.set_capacity(1 << 30);
    wait_until(|| store.unwritten_bytes() < 100_000 && store.unsaved_bytes() >= 8_000_000);
    drop(reader);
    wait_until(|| store.unsaved_bytes() == 0);
}

#[test]
fn a_wipe_makes_the_room_for_what_it_writes_again() {
    let noise = Vec::from_iter(StdRng::seed_from_u64(1).random_iter::<u8>().take(8 << 20));
    let kept = Write::Object { key: b"scripts", field: b"one", value: Some(&noise) };
    let disk = SimDisk::new(1);
    let store = open(&disk);
    save(&store, [kept]);
    disk.set_capacity(10 << 20);
    store.note_shortage(true);
    save(&store, [Write::ClearAll, kept]);
    store.close();
    let digest = Digest::of(&HashSecret::PUBLIC, b"scripts", b"one", &noise);
    assert_eq!(saved(&disk).unwrap(), (Position(2), digest));
}
