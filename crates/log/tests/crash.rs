//! The log on a simulated disk, crashed at every operation and again during recovery.

use std::path::Path;
use std::sync::Arc;

use abreast_log::{Batch, Epoch, Mark, Point, Position, RecordBuilder, Write, Writer};
use abreast_vfs::Vfs;
use abreast_vfs::sim::{Outcome, crash_at_every_operation};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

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
        let writer = Writer::open_after(vfs, Path::new("/data/log"), SEGMENT_BYTES, self.trimmed)?;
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

fn workload(seed: u64, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut writer = model.open(vfs)?;
    for epoch in (0..16).map(|step| Epoch(1 + step / 5)) {
        let held = model.branch(writer.end()).take_while(|mark| mark.position >= model.trimmed);
        let mark = *held.collect::<Vec<_>>().choose(rng).expect("the end is held");
        match rng.random_range(0..16) {
            0..2 => model.cut(&mut writer, mark)?,
            2..5 => model.trim(&writer, mark.position)?,
            5 => {
                let position = Position(rng.random_range(1..20));
                model.reset(&mut writer, Mark { position, epoch, ..Mark::default() })?;
            }
            6 => writer = model.open(vfs)?,
            _ => {
                let sizes = [(); 3].map(|()| rng.random_range(0..9000));
                model.append(&mut writer, &sizes[..rng.random_range(1..=3)], epoch)?;
            }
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
    let model = Model { written: vec![], ends: vec![Mark::default()], trimmed: Position::ZERO };
    abreast_vfs::sim::for_each_seed(4, |seed| {
        crash_at_every_operation(seed, &model, |vfs, model| workload(seed, vfs, model), recover)
    });
}
