//! The life of a data folder, one step after another on one thread, so that errors can strike too.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use abreast_log::{
    Batch, Epoch, EpochId, FormatLevel, Mark, Point, Position, RecordBuilder, Writer,
};
use abreast_replication::{Config, Edition, LogId, Seen, StoreHealth};
use abreast_vfs::sim::{
    Outcome, Restart, SimDisk, crash_at_every_operation, crash_during_recovery, for_each_seed,
};
use abreast_vfs::{Open, Vfs};

use super::{DIR, Member, SEGMENT_BYTES, Started, batch, checkpoint_files, mark};
use crate::Error;
use crate::data_dir::{DataDir, WayBack};
use crate::recovery::loss::set_aside;

/// All that a start finds, and tells the state machine or an operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct State {
    checkpoint: u64,
    log_end: u64,
    health: StoreHealth,
    has_loss: bool,
    kept_stores: usize,
}

/// The states that a start may find. Between steps there is one.
type Model = Vec<State>;

/// Starts the node, and holds it to what it has found.
fn start(
    member: &Member,
    vfs: &Arc<dyn Vfs>,
    model: &mut Model,
) -> Result<Started, Box<dyn std::error::Error>> {
    let node = member.start(vfs)?;
    let kept = Path::new(DIR).join("kept");
    let kept = if vfs.exists(&kept)? { vfs.list(&kept)? } else { Vec::new() };
    let found = State {
        checkpoint: node.checkpoint.position.0,
        log_end: node.writer.end().position.0,
        health: node.folder.health()?,
        has_loss: node.folder.has_loss()?,
        kept_stores: kept.iter().filter(|name| name.starts_with("store")).count(),
    };
    assert!(model.contains(&found), "{found:?} is none of {model:?}");
    let log_start = node.writer.log().history().start.position.0;
    assert!(log_start <= found.checkpoint || (found.checkpoint, log_start) == (0, 9));
    for after in found.checkpoint.max(log_start)..found.log_end {
        assert!(node.writer.log().read(Position(after))?[0] == batch(after + 1, Point::Plain));
    }
    *model = vec![found];
    Ok(node)
}

/// Does `work`, which takes the folder to the state that `change` makes of the present one.
fn step(
    model: &mut Model,
    change: impl FnOnce(State) -> State,
    work: impl FnOnce() -> Outcome,
) -> Outcome {
    let next = change(model[0]);
    model.push(next);
    work()?;
    *model = vec![next];
    Ok(())
}

/// Makes `dir` hold the checkpoint at `position`.
fn save_checkpoint(vfs: &Arc<dyn Vfs>, dir: &Path, position: u64) -> io::Result<()> {
    type Files = Vec<(String, Vec<u8>)>;
    static CHECKPOINTS: LazyLock<Vec<Files>> =
        LazyLock::new(|| (1..=9).map(checkpoint_files).collect());
    let mut files = CHECKPOINTS[position as usize - 1].iter();
    files.try_for_each(|(name, bytes)| vfs.write_atomically(&dir.join(name), bytes))
}

/// Data with no owner is set aside, although its marks would pass for the cluster's own.
fn find_data_with_no_owner(member: &Member, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let state = |kept_stores, has_loss| State { kept_stores, has_loss, ..State::default() };
    *model = (0..=2).flat_map(|kept| [state(kept, false), state(kept, true)]).collect();
    for store in ["store", "store.new"].map(|name| Path::new(DIR).join(name)) {
        vfs.ensure_dir(&store)?;
        save_checkpoint(vfs, &store, 1)?;
    }
    let mut log =
        Writer::open_after(vfs, &Path::new(DIR).join("log"), SEGMENT_BYTES, Position::ZERO)?;
    log.append(&[batch(1, Point::Plain)])?;
    *model = vec![state(2, true)];
    let node = start(member, vfs, model)?;
    step(model, |state| State { has_loss: false, ..state }, || Ok(node.folder.forget_loss()?))
}

fn take_copies(member: &Member, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let Started { folder, mut writer, .. } = start(member, vfs, model)?;
    for log_end in 1..=5 {
        let append = || Ok(writer.append(&[batch(log_end, Point::Plain)])?);
        step(model, |state| State { log_end, ..state }, append)?;
    }
    let checkpoint = || Ok(save_checkpoint(vfs, &folder.store(), 3)?);
    step(model, |state| State { checkpoint: 3, ..state }, checkpoint)?;
    writer.log().trim(Position(3), Position::MAX, u64::MAX)?;

    // A copy that the log reaches takes the place of a sound store.
    let swap = |position| -> Outcome {
        let copy = folder.scratch()?;
        save_checkpoint(vfs, copy.path(), position)?;
        Ok(folder.swap_store(copy.path()).map(drop)?)
    };
    step(model, |state| State { checkpoint: 4, ..state }, || swap(4))?;

    // One that is beyond the log takes the place of a wrong store, which is kept.
    let health = StoreHealth::Wrong;
    step(model, |state| State { health, ..state }, || Ok(folder.set_health(health)?))?;
    let kept_stores = model[0].kept_stores + 1;
    let installed = State { checkpoint: 9, log_end: 9, kept_stores, ..State::default() };
    step(model, |_| State { has_loss: true, ..installed }, || swap(9))?;
    step(model, |_| installed, || Ok(writer.reset(mark(9))?))?;

    // Without its store, a trimmed log stays, for another node's store to go on with.
    let append = || Ok(writer.append(&[batch(10, Point::Plain)])?);
    step(model, |state| State { log_end: 10, ..state }, append)?;
    let emptied = State { log_end: 10, kept_stores: kept_stores + 1, ..State::default() };
    step(model, |_| emptied, || Ok(folder.condemn_store()?))
}

fn crash_test(workload: fn(&Member, &Arc<dyn Vfs>, &mut Model) -> Outcome) {
    let member = Member::first();
    for_each_seed(2, |seed| {
        crash_at_every_operation(
            seed,
            &vec![State::default()],
            |vfs, model| workload(&member, vfs, model),
            |vfs, model| start(&member, vfs, model).map(drop),
        )
    });
}

#[test]
fn data_with_no_owner_is_never_taken_for_the_nodes_own() {
    crash_test(find_data_with_no_owner);
}

#[test]
fn a_store_is_replaced_whole_and_a_loss_is_on_record() {
    crash_test(take_copies);
}

/// A start could finish the swap again, but it should not have to deal with a half-deleted store.
#[test]
fn a_swap_is_durable_before_the_old_store_is_deleted() {
    let disk = SimDisk::new(0);
    let folder = Member::first().start(&disk.vfs()).unwrap().folder;
    let _waste = folder.swap_store(folder.scratch().unwrap().path()).unwrap();
    let found = disk.restart(Restart::PowerLoss { survival: 0.0 }).vfs();
    assert!(!found.exists(&Path::new(DIR).join("store.new")).unwrap());
}

/// Every file below `dir`, with its contents, and every folder.
fn tree(vfs: &Arc<dyn Vfs>, dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let below = |name: String| match vfs.list(&dir.join(&name)) {
        Ok(_) => [vec![(dir.join(&name), vec![])], tree(vfs, &dir.join(&name))].concat(),
        Err(_) => vec![(dir.join(&name), vfs.read(&dir.join(&name)).unwrap())],
    };
    vfs.list(dir).unwrap().into_iter().flat_map(below).collect()
}

fn put(vfs: &Arc<dyn Vfs>, file: &str, text: &str) {
    let path = Path::new(DIR).join(file);
    vfs.ensure_dir(path.parent().unwrap()).unwrap();
    vfs.write_atomically(&path, text.as_bytes()).unwrap();
}

#[test]
fn a_folder_that_was_never_a_nodes_is_refused_untouched() {
    let folders: [&[&str]; 9] = [
        &["scratch/thesis/draft.txt"],
        &["log/syslog"],
        &["store/orders.db"],
        &["store.new/face.jpg"],
        &["notes.txt"],
        &["reserve"],
        &["scratch"],
        &["node.json"],
        &["node.json", "lock", "log/app.log", "store/manifest", "scratch/draft.txt"],
    ];
    for files in folders {
        let vfs = SimDisk::new(0).vfs();
        files.iter().for_each(|file| put(&vfs, file, if *file == "lock" { "" } else { "{}" }));
        let before = tree(&vfs, DIR.as_ref());
        let refusal = Member::first().start(&vfs).err();
        assert!(matches!(refusal, Some(Error::NotDataFolder(..))), "{files:?}: {refusal:?}");
        assert_eq!(tree(&vfs, DIR.as_ref()), before);
    }
}

#[test]
fn a_new_folder_starts_and_so_does_a_nodes_own_without_its_label() {
    let (member, vfs) = (Member::first(), SimDisk::new(0).vfs());
    ["lost+found/12", ".profile"].iter().for_each(|file| put(&vfs, file, "text"));
    drop(member.start(&vfs).unwrap());
    ["notes.txt", "node.json"].iter().for_each(|file| put(&vfs, file, "text"));
    drop(member.start(&vfs).unwrap());
    vfs.remove_file(&Path::new(DIR).join("node.json")).unwrap();
    drop(member.start(&vfs).unwrap());
}

/// A stopped node with a checkpoint at 3, and a log through 6 that has two records to a segment.
fn stopped_node() -> (Member, SimDisk) {
    stopped_at(6)
}

fn stopped_at(end: u64) -> (Member, SimDisk) {
    let (member, disk) = (Member::first(), SimDisk::new(0));
    let Started { folder, mut writer, .. } = member.start(&disk.vfs()).unwrap();
    (1..=end).for_each(|position| writer.append(&[batch(position, Point::Plain)]).unwrap());
    save_checkpoint(&disk.vfs(), &folder.store(), 3).unwrap();
    (member, disk)
}

fn spoil(disk: &SimDisk, file: &str, offset: u64) {
    let file = disk.vfs().open(&Path::new(DIR).join(file), Open::Write).unwrap();
    file.write_all_at(b"rot", offset).and_then(|()| file.sync()).unwrap();
}

/// Every start, whatever crashes came before it, finds this checkpoint and all of this log.
fn assert_always_finds(disk: &SimDisk, member: &Member, found: (u64, [u64; 2]), proven: bool) {
    crash_during_recovery(disk, &(), |vfs, ()| {
        let node = member.start(vfs)?;
        let history = node.writer.log().history();
        let log = [history.start, history.end].map(|mark| mark.position.0);
        assert_eq!(((node.checkpoint.position.0, log), node.proven), (found, proven));
        for after in log[0]..log[1] {
            node.writer.log().read(Position(after))?;
        }
        assert!(!node.folder.has_loss()?);
        Ok(())
    });
}

#[test]
fn damage_behind_the_checkpoint_costs_a_start_only_the_log_up_to_there() {
    let (member, disk) = stopped_node();
    spoil(&disk, "log/00000000000000000003.log", 6000);
    assert_always_finds(&disk, &member, (3, [3, 6]), true);
}

#[test]
fn damage_after_the_checkpoint_costs_only_the_log_from_there() {
    // In a group or a header, and in a log that is too old to be checked.
    let cases = [("5", 6000, 4), ("5", 10, 4), ("3", 14_000, 3), ("3", 10, 3), ("7", 6000, 6)];
    for ((segment, offset, end), is_old) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut member, disk) = stopped_at(10);
        if is_old {
            member.config.epoch_ids.clear();
        }
        spoil(&disk, &format!("log/{segment:0>20}.log"), offset);
        crash_during_recovery(&disk, &(), |vfs, ()| {
            let node = member.start(vfs)?;
            assert_eq!(
                (node.checkpoint, node.writer.end()),
                (mark(3), mark(end)),
                "{segment} {offset}"
            );
            assert!(node.folder.has_loss()?);
            (3..end).try_for_each(|after| node.writer.log().read(Position(after)).map(drop))?;
            Ok(())
        });
    }
}

/// Has the next start restore the log, with `copies` from other nodes.
fn have_found(member: &Member, disk: &SimDisk, copies: &[Batch], start: Option<Mark>) {
    let folder = member.start(&disk.vfs()).unwrap().folder;
    folder.add_to_damaged_log(&disk.vfs(), copies).unwrap();
    folder.set_loss(&folder.loss().unwrap().unwrap().due_from(start)).unwrap();
}

fn assert_restores(member: &Member, disk: &SimDisk, log: [u64; 2], has_loss: bool) {
    crash_during_recovery(disk, &(), |vfs, ()| {
        let node = member.start(vfs)?;
        let history = node.writer.log().history();
        assert_eq!([history.start.position.0, history.end.position.0], log);
        assert_eq!((node.checkpoint, node.folder.has_loss()?), (mark(3), has_loss));
        for after in log[0]..log[1] {
            assert!(node.writer.log().read(Position(after))?[0] == batch(after + 1, Point::Plain));
        }
        Ok(())
    });
}

#[test]
fn a_log_is_restored_through_any_crash_and_its_loss_is_undone_only_if_that_was_all() {
    // Records 5 and 8 are damaged, and a header, and perhaps the last record.
    let cases: [(&[u64], bool, u64, bool); 4] = [
        (&[5, 8], false, 10, false),
        (&[5], false, 7, true),
        (&[8], false, 4, true),
        (&[5, 8], true, 9, true),
    ];
    for (copies, is_last_damaged, end, has_loss) in cases {
        let (member, disk) = stopped_at(10);
        let places = [(5, 6000), (7, 14_000), (9, 10), (9, 14_000)];
        for (segment, offset) in &places[..3 + usize::from(is_last_damaged)] {
            spoil(&disk, &format!("log/{segment:020}.log"), *offset);
        }
        let copies: Vec<_> = copies.iter().map(|at| batch(*at, Point::Plain)).collect();
        have_found(&member, &disk, &copies, None);
        assert_restores(&member, &disk, [0, end], has_loss);
    }
}

#[test]
fn no_crash_while_a_log_is_ended_keeps_it_from_being_restored() {
    let (member, disk) = stopped_at(10);
    ["5", "7"].iter().for_each(|name| spoil(&disk, &format!("log/{name:0>20}.log"), 6000));
    crash_during_recovery(&disk, &false, |vfs, _| {
        let Started { folder, writer, .. } = member.start(vfs)?;
        if let Some(loss) = folder.loss()? {
            folder.add_to_damaged_log(vfs, &[5, 7].map(|at| batch(at, Point::Plain)))?;
            folder.set_loss(&loss.due_from(None))?;
        }
        drop((folder, writer));
        let node = member.start(vfs)?;
        assert_eq!((node.writer.end(), node.folder.has_loss()?), (mark(10), false));
        Ok(())
    });
}

#[test]
fn a_bad_last_group_is_damage_only_if_the_disk_has_noted_it_as_committed() {
    // In its records, or in the whole checksum of its header. A later floor may have replaced it.
    let cases = [(10, 11, true), (9, 11, false), (10, 10, false)];
    for ((committed, floor, is_damage), offsets) in
        cases.into_iter().flat_map(|it| [(it, [14_000; 2]), (it, [12_288, 12_292])])
    {
        let (mut member, disk) = stopped_at(9);
        let Started { folder, mut writer, .. } = member.start(&disk.vfs()).unwrap();
        writer.append(&[batch(10, Point::Plain)]).unwrap();
        let seen = Seen { committed: mark(committed).into(), ..Seen::default() };
        folder.set_seen(&disk.vfs(), member.config.cluster, seen).unwrap();
        drop((folder, writer));
        member.config.floor = LogId { epoch: Epoch(2), position: Position(floor) };
        offsets.iter().for_each(|at| spoil(&disk, "log/00000000000000000009.log", *at));
        crash_during_recovery(&disk, &(), |vfs, ()| {
            let Started { folder, writer, .. } = member.start(vfs)?;
            let had = folder.loss()?.and_then(|loss| loss.had().pop());
            assert_eq!((writer.end(), had), (mark(9), is_damage.then(|| mark(10).into())));
            Ok(())
        });
        if is_damage {
            // The second kind has left the batch sound.
            let copy = (offsets[0] == offsets[1]).then(|| batch(10, Point::Plain));
            have_found(&member, &disk, copy.as_slice(), None);
            assert_restores(&member, &disk, [0, 10], true);
        }
    }
}

#[test]
fn a_last_group_that_passes_for_torn_is_no_loss_and_can_be_restored_through_any_crash() {
    // As its segment's second group or its first, in its records or in both of its first headers.
    for (last, segment, group, is_headless) in [(9, 8, 12_288, true), (10, 10, 4096, false)] {
        let (mut member, disk) = stopped_at(8);
        member.config.floor = mark(1).into();
        let mut writer = member.start(&disk.vfs()).unwrap().writer;
        (9..last).for_each(|at| writer.append(&[batch(at, Point::Plain)]).unwrap());
        let small = Batch::new([RecordBuilder::default().record()], mark(last), Point::Plain);
        let batches = [small, batch(last + 1, Point::Plain)];
        writer.append(&batches).unwrap();
        drop(writer);
        let offsets = if is_headless { [0, 4, 42] } else { [2000; 3] };
        offsets.iter().for_each(|at| spoil(&disk, &format!("log/{segment:020}.log"), group + at));
        let copy = &batches[usize::from(!is_headless)..][..1];
        crash_during_recovery(&disk, &false, |vfs, _| {
            let Started { folder, writer, .. } = member.start(vfs)?;
            assert!(!folder.has_loss()? && folder.has_torn_write()?);
            if writer.end() != mark(last + 1) {
                folder.add_to_damaged_log(vfs, copy)?;
                folder.set_loss(&folder.loss()?.unwrap().due_from(None))?;
            }
            drop((folder, writer));
            let node = member.start(vfs)?;
            assert_eq!((node.writer.end(), node.folder.has_loss()?), (mark(last + 1), false));
            Ok(())
        });
        let folder = member.start(&disk.vfs()).unwrap().folder;
        folder.forget_loss().unwrap();
        assert!(!folder.has_torn_write().unwrap() && folder.old_logs().unwrap().len() == 1);
    }
}

#[test]
fn a_hole_further_back_hides_no_bad_last_group() {
    // Its header is damaged or its records are. An earlier start may have taken it for torn.
    for offsets in [[12_288, 12_292], [14_000; 2]] {
        for is_noted in [false, true] {
            let (mut member, disk) = stopped_at(10);
            member.config.floor = mark(1).into();
            offsets.iter().for_each(|at| spoil(&disk, "log/00000000000000000009.log", *at));
            if is_noted {
                drop(member.start(&disk.vfs()).unwrap());
            }
            spoil(&disk, "log/00000000000000000005.log", 6000);
            crash_during_recovery(&disk, &(), |vfs, ()| {
                assert!(member.start(vfs)?.folder.loss()?.unwrap().is_open_ended());
                Ok(())
            });
            have_found(&member, &disk, &[5, 10].map(|at| batch(at, Point::Plain)), None);
            // A group with no header of this log's passes for torn, and so is no loss.
            let has_loss = is_noted || offsets[0] == offsets[1];
            assert_restores(&member, &disk, [0, 10], has_loss);
            assert!(member.start(&disk.vfs()).unwrap().folder.loss().unwrap().is_some());
        }
    }
}

#[test]
fn what_a_restored_log_set_aside_is_searched_for_torn_writes_until_it_has_caught_up() {
    let (member, disk) = stopped_at(10);
    spoil(&disk, "log/00000000000000000005.log", 6000);
    have_found(&member, &disk, &[batch(5, Point::Plain)], None);
    crash_during_recovery(&disk, &(), |vfs, ()| {
        let folder = member.start(vfs)?.folder;
        assert!(!folder.has_loss()? && set_aside(&folder, true)?.len() == 2);
        Ok(())
    });
    let folder = member.start(&disk.vfs()).unwrap().folder;
    folder.settle().unwrap();
    assert_eq!(set_aside(&folder, true).unwrap(), [folder.damaged_log()]);
}

#[test]
fn a_log_can_be_restored_from_where_another_node_ends() {
    let (member, disk) = stopped_at(10);
    spoil(&disk, "log/00000000000000000005.log", 6000);
    have_found(&member, &disk, &[], Some(mark(7)));
    assert_restores(&member, &disk, [7, 10], false);
}

#[test]
fn such_a_log_can_go_back_to_its_store_and_forth_again_through_any_crash() {
    let (member, disk) = stopped_at(10);
    spoil(&disk, "log/00000000000000000005.log", 6000);
    for _ in 0..2 {
        have_found(&member, &disk, &[], Some(mark(7)));
        let folder = member.start(&disk.vfs()).unwrap().folder;
        assert!(!folder.has_loss().unwrap() && WayBack::choose(&folder).unwrap());
        drop(folder);
        assert_restores(&member, &disk, [3, 4], true);
    }
    crash_during_recovery(&disk, &(), |vfs, ()| {
        let loss = member.start(vfs)?.folder.loss()?.unwrap();
        assert_eq!(loss.had().pop(), Some(mark(10).into()));
        Ok(())
    });
}

#[test]
fn restoring_a_log_undoes_no_earlier_loss_and_brings_back_nothing_that_was_replaced() {
    // The log had 10, and is damaged again while it has only 6.
    let (mut member, disk) = stopped_at(10);
    spoil(&disk, "log/00000000000000000007.log", 6000);
    drop(member.start(&disk.vfs()).unwrap());
    spoil(&disk, "log/00000000000000000005.log", 6000);
    have_found(&member, &disk, &[batch(5, Point::Plain)], None);
    assert_restores(&member, &disk, [0, 6], true);

    have_found(&member, &disk, &[batch(7, Point::Plain)], None);
    assert_restores(&member, &disk, [0, 10], false);
    member.config.floor = LogId { epoch: Epoch(2), position: Position(9) };
    assert_restores(&member, &disk, [0, 8], true);
}

#[test]
fn a_tail_from_a_fork_is_not_restored() {
    let (mut member, disk) = stopped_at(10);
    let (epoch, epoch_id) = (Epoch(2), EpochId(8));
    let mut writer = member.start(&disk.vfs()).unwrap().writer;
    let records = batch(11, Point::Plain);
    let end = Mark { epoch, epoch_id, ..mark(11) };
    writer.append(&[Batch::new(records.records().map(|it| it.1), end, Point::Plain)]).unwrap();
    drop(writer);
    member.config.epoch_ids.insert(epoch, EpochId(9));
    spoil(&disk, "log/00000000000000000005.log", 6000);
    have_found(&member, &disk, &[batch(5, Point::Plain)], None);
    assert_restores(&member, &disk, [0, 10], true);
}

#[test]
fn a_damaged_store_leaves_what_is_sound_of_the_log() {
    let (member, disk) = stopped_node();
    spoil(&disk, "store/manifest", 20);
    spoil(&disk, "log/00000000000000000001.log", 6000);
    assert_always_finds(&disk, &member, (0, [2, 6]), true);
}

/// A [`stopped_node`], once the cluster has moved on to epoch 100.
fn long_absent() -> (Member, SimDisk) {
    let (mut member, disk) = stopped_node();
    member.config.floor = LogId { epoch: Epoch(100), position: Position(100) };
    (member, disk)
}

#[test]
fn data_that_is_too_old_to_be_checked_stays_in_place_unproven() {
    let (mut member, disk) = long_absent();
    member.config.epoch_ids.clear();
    assert_always_finds(&disk, &member, (3, [0, 6]), false);

    // So does a store whose log is gone.
    disk.vfs().remove_dir_all(&Path::new(DIR).join("log")).unwrap();
    let node = member.start(&disk.restart(Restart::Kill).vfs()).unwrap();
    assert_eq!((node.checkpoint, node.writer.end(), node.proven), (mark(3), mark(3), false));
}

#[test]
fn the_first_records_of_leaders_that_failed_leave_a_log_proven() {
    let (member, disk) = long_absent();
    for (position, epoch, proven) in [(7, 2, true), (8, 3, true), (9, 3, false)] {
        let end = Mark { epoch: Epoch(epoch), epoch_id: EpochId(epoch), ..mark(position) };
        let empty = Batch::new([RecordBuilder::default().record()], end, Point::Plain);
        member.start(&disk.vfs()).unwrap().writer.append(&[empty]).unwrap();
        let node = member.start(&disk.vfs()).unwrap();
        assert_eq!((node.checkpoint, node.writer.end(), node.proven), (mark(3), end, proven));
    }
}

#[test]
fn a_log_that_went_on_in_an_epoch_which_a_recovered_history_lacks_is_set_aside() {
    let (mut member, disk) = long_absent();
    member.config.recorded_since = Some(Epoch(100));
    for (position, kept) in [(7, 7), (8, 3)] {
        let end = Mark { epoch: Epoch(2), epoch_id: EpochId(2), ..mark(position) };
        let empty = Batch::new([RecordBuilder::default().record()], end, Point::Plain);
        member.start(&disk.vfs()).unwrap().writer.append(&[empty]).unwrap();
        let node = member.start(&disk.vfs()).unwrap();
        assert_eq!((node.writer.end().position, node.proven), (Position(kept), true));
    }
}

#[test]
fn a_copy_takes_the_place_of_unproven_data_whole() {
    let (mut member, disk) = stopped_node();
    member.config.epoch_ids.clear();
    member.config.floor = mark(9).into();
    crash_during_recovery(&disk, &(), |vfs, ()| {
        let Started { folder, checkpoint, mut writer, proven } = member.start(vfs)?;
        let whole = if proven { [mark(9), mark(9)] } else { [mark(3), mark(6)] };
        assert_eq!([checkpoint, writer.end()], whole);
        if !proven {
            let copy = folder.scratch()?;
            save_checkpoint(vfs, copy.path(), 9)?;
            folder.keep_replaced(&folder.swap_store(copy.path())?)?;
            writer.reset(mark(9))?;
            assert!(folder.has_kept_store()?);
        }
        Ok(())
    });
}

#[test]
fn no_changed_byte_in_the_label_costs_the_data() {
    let (member, disk) = stopped_node();
    let path = Path::new(DIR).join("node.json");
    let label = disk.vfs().read(&path).unwrap();
    for (index, bit) in (0..label.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let (vfs, mut damaged) = (disk.restart(Restart::Kill).vfs(), label.clone());
        damaged[index] ^= bit;
        vfs.write_atomically(&path, &damaged).unwrap();
        let node = member.start(&vfs).unwrap();
        assert_eq!((node.checkpoint, node.writer.end()), (mark(3), mark(6)), "byte {index}");
    }
    spoil(&disk, "node.json", 30);
    assert_always_finds(&disk, &member, (3, [0, 6]), true);

    // Another member's folder is still not taken for this one's.
    let other = Member { name: member.config.members[1].name, ..member };
    let node = other.start(&disk.restart(Restart::Kill).vfs()).unwrap();
    assert_eq!(node.writer.end(), Mark::default());
}

#[test]
fn a_label_that_is_gone_costs_no_data_of_a_node_that_has_run() {
    let (member, disk) = stopped_node();
    let folder = member.start(&disk.vfs()).unwrap().folder;
    folder.set_seen(&disk.vfs(), member.config.cluster, Seen::default()).unwrap();
    drop(folder);
    put(&disk.vfs(), "node.json", "\0\0\0\0");
    assert_always_finds(&disk, &member, (3, [0, 6]), true);
    disk.vfs().remove_file(&Path::new(DIR).join("node.json")).unwrap();
    disk.vfs().sync_dir(DIR.as_ref()).unwrap();
    assert_always_finds(&disk, &member, (3, [0, 6]), true);

    let other = Member { name: member.config.members[1].name, ..member };
    let node = other.start(&disk.restart(Restart::Kill).vfs()).unwrap();
    assert_eq!(node.writer.end(), Mark::default());
}

#[test]
fn no_crash_leaves_a_folder_that_has_seen_a_later_value_than_its_copy() {
    let (config, url) = (Member::first().config, "file:///coordinator".parse().unwrap());
    let workload = |vfs: &Arc<dyn Vfs>, (): &mut ()| -> Outcome {
        let folder = DataDir::lock(vfs, DIR.as_ref())?;
        vfs.sync_dir(DIR.as_ref())?;
        for version in 1..3 {
            let config = Config { version, ..config.clone() };
            let seen = Seen { edition: config.edition(), ..Seen::default() };
            folder.remember(vfs, config.cluster, Some((&config, &url)), seen)?;
        }
        Ok(())
    };
    let recover = |vfs: &Arc<dyn Vfs>, (): &mut ()| -> Outcome {
        let folder = DataDir::lock(vfs, DIR.as_ref())?;
        let copy = folder.config_copy(config.cluster).map(|it| it.edition()).unwrap_or_default();
        assert!(folder.seen(config.cluster).edition <= copy);
        Ok(())
    };
    for_each_seed(2, |seed| crash_at_every_operation(seed, &(), workload, recover));
}

#[test]
fn what_was_seen_is_the_old_or_the_new_after_any_crash_and_nothing_after_damage() {
    let seen =
        |version| Seen { edition: Edition { version, ..Edition::default() }, ..Seen::default() };
    let advance = |vfs: &Arc<dyn Vfs>, versions: &mut Vec<u64>| -> Outcome {
        let folder = DataDir::lock(vfs, DIR.as_ref())?;
        vfs.sync_dir(DIR.as_ref())?;
        let next = versions[versions.len() - 1] + 1;
        versions.push(next);
        folder.set_seen(vfs, 1, seen(next))?;
        *versions = vec![next];
        Ok(())
    };
    let recover = |vfs: &Arc<dyn Vfs>, versions: &mut Vec<u64>| -> Outcome {
        let found = DataDir::lock(vfs, DIR.as_ref())?.seen(1);
        assert!(versions.iter().any(|version| found == seen(*version)), "{found:?}");
        Ok(())
    };
    let workload = |vfs: &_, model: &mut _| (0..2).try_for_each(|_| advance(vfs, model));
    for_each_seed(2, |seed| crash_at_every_operation(seed, &vec![0], workload, recover));

    let vfs = SimDisk::new(0).vfs();
    let (folder, path) =
        (DataDir::lock(&vfs, DIR.as_ref()).unwrap(), Path::new(DIR).join("seen.json"));
    folder.set_seen(&vfs, 1, seen(1234)).unwrap();
    assert_eq!([folder.seen(1), folder.seen(2)], [seen(1234), Seen::default()]);
    let damaged = String::from_utf8(vfs.read(&path).unwrap()).unwrap().replace(":1234", ":9234");
    vfs.write_atomically(&path, damaged.as_bytes()).unwrap();
    assert_eq!(folder.seen(1), Seen::default());
}

#[test]
fn a_folder_of_a_later_format_is_refused_and_keeps_its_label() {
    let (member, vfs) = (Member::first(), SimDisk::new(0).vfs());
    let raise_to = |level| member.start(&vfs).unwrap().folder.raise_label(&vfs, level).unwrap();
    raise_to(FormatLevel::NEWEST);
    raise_to(FormatLevel(FormatLevel::NEWEST.0 + 1));
    let label = || vfs.read(&Path::new(DIR).join("node.json")).unwrap();
    let later = label();
    assert!(matches!(member.start(&vfs), Err(Error::NewFormat(_))));
    assert_eq!(label(), later);
}
