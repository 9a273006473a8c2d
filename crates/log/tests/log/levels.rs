//! The format level travels in every mark, and a leap is a batch like any other.

use abreast_log::{
    Batch, BatchError, Draft, Epoch, FormatLevel, Mark, Point, Position, Record, Sequencer, Slice,
};

fn stored(batch: &Batch) -> Result<Batch, BatchError> {
    Batch::decode(batch.bytes().clone())
}

#[test]
fn the_level_rises_at_the_end_of_one_batch_and_stays() {
    let sequencer = Sequencer::new(Mark::default(), Epoch(1));
    let last_slice = Slice { start: 0, end: Slice::BUCKETS - 1 };
    let ends = [8, 9, 8].map(|level| {
        sequencer.raise_level(FormatLevel(level));
        sequencer.append(Draft::tick(0)).unwrap();
        let end = stored(&sequencer.seal(Point::Scrub(last_slice))[0]).unwrap().end();
        (end.level.0, end.scrub_cursor)
    });
    assert_eq!(ends, [(8, 4095), (9, 4095), (9, 4095)]);
}

#[test]
fn a_batch_of_a_later_level_is_refused() {
    let level = FormatLevel(FormatLevel::NEWEST.0 + 1);
    let end = Mark { position: Position(1), level, ..Mark::default() };
    assert_eq!(
        stored(&Batch::new([Record::default()], end, Point::Plain)),
        Err(BatchError::Unsupported)
    );
}

#[test]
fn a_leap_takes_up_every_position_to_its_one_record() {
    let before = Mark { position: Position(7), level: FormatLevel::LEAPS, ..Mark::default() };
    for to in [9, 8 + (1 << 32), (1 << 53) - 3].map(Position) {
        let sequencer = Sequencer::new(before, Epoch(1));
        let leap = stored(&sequencer.leap(to)).unwrap();
        assert!(leap.header().is_leap() && leap.follows(before) && !leap.header().has_writes());
        assert!(leap.records().map(|(position, _)| position).eq([to]));
        assert_eq!(sequencer.append(Draft::tick(0)).unwrap().position, to.next());
        let next = stored(&sequencer.seal(Point::Plain)[0]).unwrap();
        assert!(next.follows(leap.end()) && !next.header().is_leap());
    }
}
