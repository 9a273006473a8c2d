//! The log on a simulated disk, crashed at every operation and again during recovery.

use std::path::Path;
use std::sync::Arc;

use abreast_log::{Batch, Epoch, FormatLevel, Mark, Point, Position, RecordBuilder, Write, Writer};
use abreast_vfs::sim::{
    Fault, Outcome, Restart, SimDisk, crash_at_every_operation, crash_during_recovery,
    for_each_seed,
};
use abreast_vfs::{Open, Vfs};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

const DIR: &str = "/data/log";
const SEGMENT_BYTES: u64 = 16 << 10;

/// Cuts make a tree of the batches that were ever written. A log is a stretch of one branch.
#[derive(Clone)]
struct Model {
    /// Each batch, and the mark that it follows. Its index is in its time, so no two marks are equal.
    written: Vec<(Mark, Batch)>,
    /// Where the log may end. Between steps there is just one answer.
    ends: Vec<Mark>,
    /// The log must hold all that follows this.
    trimmed: Position,
}

impl Model {
    fn empty() -> Self {
        Self { written: vec![], ends: vec![Mark::default()], trimmed: Position::ZERO }
    }

    /// The marks from `end` back to the root of its tree.
    fn branch(&self, end: Mark) -> impl Iterator<Item = Mark> {
        std::iter::successors(Some(end), |mark| self.batch_to(*mark).map(|(before, _)| *before))
    }

    fn batch_to(&self, end: Mark) -> Option<&(Mark, Batch)> {
        self.written.get(end.time_ms as usize).filter(|(_, batch)| batch.end() == end)
    }

    /// An unfinished cut or reset may bring back what an earlier cut had hidden.
    fn admit_old_ends(&mut self, keep: impl Fn(&Self, Mark) -> bool) {
        let marks = self.written.iter().flat_map(|(before, batch)| [*before, batch.end()]);
        self.ends.extend(marks.filter(|mark| keep(self, *mark)).collect::<Vec<_>>());
    }

    fn append(&mut self, writer: &mut Writer, sizes: &[usize], epoch: Epoch) -> Outcome {
        let (mut end, mut batches) = (writer.end(), Vec::new());
        for &size in sizes {
            let (before, index) = (end, self.written.len());
            end = Mark { position: end.position + 1, epoch, time_ms: index as u64, ..end };
            let mut record = RecordBuilder::default();
            let value = vec![index as u8 + 1; size];
            record.push(Write::Object { key: b"k", field: b"", value: Some(&value) });
            let batch = Batch::new([record.record()], end, Point::Plain);
            self.written.push((before, batch.clone()));
            self.ends.push(end);
            batches.push(batch);
        }
        writer.append(&batches)?;
        self.ends = vec![end];
        Ok(())
    }

    fn leap(&mut self, writer: &mut Writer, position: Position, epoch: Epoch) -> Outcome {
        let (before, time_ms) = (writer.end(), self.written.len() as u64);
        let end = Mark { position, epoch, time_ms, level: FormatLevel::LEAPS, ..before };
        let batch = Batch::leap(before.position, end);
        self.written.push((before, batch.clone()));
        self.ends.push(end);
        writer.append(&[batch])?;
        self.ends = vec![end];
        Ok(())
    }

    fn cut(&mut self, writer: &mut Writer, to: Mark) -> Outcome {
        self.admit_old_ends(|model, end| model.branch(end).any(|mark| mark == to));
        writer.cut(to.position)?;
        self.ends = vec![to];
        Ok(())
    }

    fn trim(&mut self, writer: &Writer, through: Position) -> Outcome {
        self.trimmed = self.trimmed.max(through);
        Ok(writer.log().trim(through, Position::MAX, u64::MAX)?)
    }

    fn reset(&mut self, writer: &mut Writer, start: Mark) -> Outcome {
        self.admit_old_ends(|_, _| true);
        self.ends.extend([Mark::default(), start]);
        self.trimmed = self.trimmed.max(start.position);
        writer.reset(start)?;
        (self.ends, self.trimmed) = (vec![start], start.position);
        Ok(())
    }

    /// Opens the log and checks all of it. A node goes on to report its end as durable.
    fn open(&mut self, vfs: &Arc<dyn Vfs>) -> Result<Writer, Box<dyn std::error::Error>> {
        let writer = Writer::open_after(vfs, Path::new(DIR), SEGMENT_BYTES, self.trimmed)?;
        let history = writer.log().history();
        assert!(
            self.ends.contains(&history.end),
            "{history:?} should end at one of {:?}",
            self.ends
        );
        assert!(history.start.position <= self.trimmed, "{history:?} has lost its start");
        let mut end = history.start;
        while end != history.end {
            for batch in writer.log().read(end.position)? {
                assert!(self.batch_to(batch.end()) == Some(&(end, batch.clone())), "after {end:?}");
                end = batch.end();
            }
        }
        (self.ends, self.trimmed) = (vec![end], self.trimmed.min(end.position));
        Ok(writer)
    }
}

#[derive(Clone, Copy)]
enum Step {
    Append,
    Cut,
    Trim,
    Reset,
    Reopen,
}

/// Every kind of step, in an order and with sizes that come from the seed.
fn workload(seed: u64, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let rare = [Step::Cut, Step::Cut, Step::Trim, Step::Trim, Step::Reset, Step::Reopen];
    let mut steps = [&[Step::Append; 9][..], &rare].concat();
    steps.shuffle(rng);
    let mut writer = model.open(vfs)?;
    for (step, epoch) in steps.into_iter().zip((5..).map(|index| Epoch(index / 5))) {
        let held = model.branch(writer.end()).take_while(|mark| mark.position >= model.trimmed);
        let mark = *held.collect::<Vec<_>>().choose(rng).expect("the end is held");
        match step {
            Step::Append => {
                let sizes = [(); 3].map(|()| rng.random_range(0..9000));
                model.append(&mut writer, &sizes[..rng.random_range(1..=3)], epoch)?;
            }
            Step::Cut => model.cut(&mut writer, mark)?,
            Step::Trim => model.trim(&writer, mark.position)?,
            Step::Reset => {
                let position = Position(rng.random_range(1..20));
                model.reset(&mut writer, Mark { position, epoch, ..Mark::default() })?;
            }
            Step::Reopen => writer = model.open(vfs)?,
        }
    }
    Ok(())
}

fn recover(vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let mut writer = model.open(vfs)?;
    model.append(&mut writer, &[5000], Epoch(9))
}

#[test]
fn every_crash_leaves_a_prefix_with_all_that_was_confirmed() {
    for_each_seed(4, |seed| {
        let workload = |vfs: &_, model: &mut _| workload(seed, vfs, model);
        crash_at_every_operation(seed, &Model::empty(), workload, recover)
    });
}

/// The first leap is cut, as when its leader dies. Later segments begin beyond the second.
#[test]
fn every_crash_leaves_a_leap_and_its_level_whole_or_not_at_all() {
    let workload = |vfs: &Arc<dyn Vfs>, model: &mut Model| {
        let mut writer = model.open(vfs)?;
        model.append(&mut writer, &[5000, 100], Epoch(1))?;
        let kept = writer.end();
        model.leap(&mut writer, Position(1 << 47), Epoch(2))?;
        model.cut(&mut writer, kept)?;
        model.leap(&mut writer, Position(1 << 48), Epoch(3))?;
        model.append(&mut writer, &[9000; 3], Epoch(3))?;
        let within = model.open(vfs)?.log().read_past(Position(1 << 47))?;
        assert!(within[0].header().is_leap() && within[0].follows(kept));
        model.trim(&writer, writer.end().position)?;
        assert_eq!(model.open(vfs)?.end().level, FormatLevel::LEAPS);
        Ok(())
    };
    for_each_seed(2, |seed| crash_at_every_operation(seed, &Model::empty(), workload, recover));
}

/// After a failed sync the page cache shows a group that the disk lacks, and syncing again saves nothing.
#[test]
fn a_group_whose_sync_failed_before_a_crash_is_durable_once_a_start_has_reported_it() {
    for (seed, earlier_groups) in (0..20).map(|seed| (seed, seed % 2)) {
        let (disk, mut model) = (SimDisk::new(seed), Model::empty());
        let mut writer = model.open(&disk.vfs()).unwrap();
        for _ in 0..earlier_groups {
            model.append(&mut writer, &[100], Epoch(1)).unwrap();
        }
        disk.inject(Fault::Error, 1);
        model.append(&mut writer, &[9000], Epoch(1)).unwrap_err();
        assert!(disk.struck().unwrap().starts_with("sync"));

        let disk = disk.restart(Restart::Kill);
        let reported = model.open(&disk.vfs()).unwrap().end();
        assert_eq!(reported.position, Position(earlier_groups + 1));
        let disk = disk.restart(Restart::PowerLoss { survival: 0.0 });
        assert_eq!(model.open(&disk.vfs()).unwrap().end(), reported);
    }
}

/// With enough spare files, a trim deletes segments instead of renaming them.
#[test]
fn a_crash_leaves_no_gap_where_segments_are_deleted() {
    let workload = |vfs: &Arc<dyn Vfs>, model: &mut Model| {
        vfs.ensure_dir(Path::new(DIR))?;
        for spare in 0..30 {
            vfs.open(&Path::new(DIR).join(format!("{spare}.spare")), Open::CreateNew)?;
        }
        let mut writer = model.open(vfs)?;
        model.append(&mut writer, &[9000; 7], Epoch(1))?;
        model.trim(&writer, Position(6))
    };
    for_each_seed(1, |seed| crash_at_every_operation(seed, &Model::empty(), workload, recover));
}

/// Two groups to a segment, so the damage meets every place: first, last, and before the last group.
#[test]
fn a_log_that_starts_past_damage_loses_nothing_after_the_checkpoint_in_any_crash() {
    let open = |vfs: &Arc<dyn Vfs>, model: &mut Model, checkpoint: Mark| {
        let writer = Writer::salvage(vfs, Path::new(DIR), SEGMENT_BYTES, checkpoint)?;
        let (history, mut end) = (writer.log().history(), checkpoint);
        assert!(model.ends.contains(&history.end), "{history:?}");
        while end != history.end {
            let batch = writer.log().read(end.position)?.remove(0);
            assert!(model.batch_to(batch.end()) == Some(&(end, batch.clone())), "after {end:?}");
            end = batch.end();
        }
        model.ends = vec![end];
        Ok::<_, Box<dyn std::error::Error>>(writer)
    };
    for_each_seed(4, |seed| {
        let (disk, mut model, damaged) = (SimDisk::new(seed), Model::empty(), seed % 4);
        let vfs = disk.vfs();
        let mut writer = model.open(&vfs).unwrap();
        (0..4).for_each(|_| model.append(&mut writer, &[5000], Epoch(1)).unwrap());
        let name = format!("{:020}.log", damaged / 2 * 2 + 1);
        let file = vfs.open(&Path::new(DIR).join(name), Open::Write).unwrap();
        file.write_all_at(b"rot", 6000 + damaged % 2 * 8192).and_then(|()| file.sync()).unwrap();
        let checkpoint = model.written[damaged.min(2) as usize].1.end();
        if damaged == 3 {
            // The last group looks torn.
            model.ends = vec![checkpoint];
        }
        crash_during_recovery(&disk, &model, |vfs, model| {
            let mut writer = open(vfs, model, checkpoint)?;
            model.append(&mut writer, &[5000], Epoch(2))?;
            Ok(writer.log().trim(Position::ZERO, checkpoint.position, u64::MAX)?)
        })
    });
}

#[test]
fn last_groups_with_damaged_headers_are_kept_through_any_crash() {
    // In the checksum and in each field, of the only group, the last, or the last two.
    for (seed, within) in [0, 5, 7, 16, 29].into_iter().enumerate() {
        for (sound, damaged) in [(0, 1), (1, 1), (0, 2)] {
            let (disk, mut model) = (SimDisk::new(seed as u64), Model::empty());
            let mut writer = model.open(&disk.vfs()).unwrap();
            let path = Path::new(DIR).join(format!("{:020}.log", 1));
            let file = disk.vfs().open(&path, Open::Write).unwrap();
            for group in 0..sound + damaged {
                model.append(&mut writer, &[100, 5000], Epoch(1)).unwrap();
                if group >= sound {
                    file.write_all_at(b"rot", 4096 + group * 8192 + within).unwrap();
                    file.sync().unwrap();
                }
            }
            crash_during_recovery(&disk, &model, recover);
        }
    }
}
/// A power cut may spare a batch and tear only the checks behind it. The batch then counts as saved.
#[test]
fn a_last_group_with_torn_checks_is_kept_and_gets_them_again_through_any_crash() {
    let (disk, mut model) = (SimDisk::new(0), Model::empty());
    let mut writer = model.open(&disk.vfs()).unwrap();
    model.append(&mut writer, &[8000], Epoch(1)).unwrap();
    let path = Path::new(DIR).join(format!("{:020}.log", 1));
    let checks = 4096 + 32 + model.written[0].1.bytes().len()..4 * 4096;
    let whole = disk.vfs().read(&path).unwrap()[checks.clone()].to_vec();
    assert!(checks.start < 3 * 4096 && whole.ends_with(&[0]) && whole[200..216] != [0; 16]);
    let file = disk.vfs().open(&path, Open::Write).unwrap();
    file.write_all_at(&[0; 4096], 3 * 4096).and_then(|()| file.sync()).unwrap();
    crash_during_recovery(&disk, &model, |vfs, model| {
        let mut writer = model.open(vfs)?;
        assert!(vfs.read(&path)?[checks.clone()] == whole);
        model.append(&mut writer, &[100], Epoch(1))
    });
}
