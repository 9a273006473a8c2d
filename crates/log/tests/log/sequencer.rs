//! Many threads append while one seals.

use std::collections::BTreeMap;

use abreast_log::{
    Batch, ClockOffset, Draft, Epoch, Mark, Point, RecordBuilder, Refusal, Sequencer, Totals, Write,
};

/// More than there are trays.
const THREADS: u64 = 40;
const RECORDS_EACH: u64 = 500;

#[test]
fn every_record_is_sealed_at_the_slot_that_it_was_given() {
    let sequencer = Sequencer::new(Mark::default(), Epoch(1));
    let append = |number: u64| {
        let (mut builder, key) = (RecordBuilder::default(), number.to_string().into_bytes());
        // Some fill a batch, so that others end between seals.
        let value = vec![0; if number.is_multiple_of(97) { Batch::FULL_SIZE } else { 20 }];
        builder.push(Write::Object { key: &key, field: b"", value: Some(&value) });
        let change = Totals { keys: 1, expiring: 0 };
        let slot = sequencer.append(Draft { record: builder.record(), change, ..Draft::tick(0) });
        slot.map(|slot| (slot.position, (slot.batch_first, key))).unwrap()
    };
    let mut batches = Vec::new();
    let given: BTreeMap<_, _> = std::thread::scope(|scope| {
        let numbers = |thread| thread * RECORDS_EACH..(thread + 1) * RECORDS_EACH;
        let spawn = |thread| scope.spawn(move || numbers(thread).map(append).collect::<Vec<_>>());
        let threads: Vec<_> = (0..THREADS).map(spawn).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            batches.extend(sequencer.seal(Point::Plain));
        }
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    batches.extend(sequencer.seal(Point::Plain));

    let (mut end, mut sealed) = (Mark::default(), BTreeMap::new());
    for batch in &batches {
        assert!(batch.follows(end));
        assert!(batch.header().batch_size() < 2 * Batch::FULL_SIZE + 100);
        end = batch.end();
        assert_eq!(end.totals.keys as u64, end.position.0);
        for (position, record) in batch.records() {
            let key = record.writes().next().and_then(Write::key).unwrap();
            sealed.insert(position, (batch.header().first(), key.to_vec()));
        }
    }
    assert_eq!(end.position.0, THREADS * RECORDS_EACH);
    assert!(sealed == given);
}

#[test]
fn the_clock_offset_changes_at_one_position_and_outdates_what_assumed_another() {
    let sequencer = Sequencer::new(Mark::default(), Epoch(1));
    let assuming = |ms| Draft { clock_offset: ClockOffset::Assumed(ms), ..Draft::tick(0) };
    let sealed_offset = || sequencer.seal(Point::Plain)[0].end().clock_offset_ms;
    sequencer.append(assuming(0)).unwrap();
    assert_eq!(sealed_offset(), 0);
    sequencer.append(Draft::set_clock_offset(0, 7)).unwrap();
    assert_eq!(sequencer.append(assuming(0)), Err(Refusal::Outdated));
    assert_eq!(sequencer.observe(assuming(0)), Err(Refusal::Outdated));
    sequencer.append(assuming(7)).unwrap();
    assert_eq!(sealed_offset(), 7);
}
