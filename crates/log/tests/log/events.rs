//! Events travel in records, and readers of writes never see them.

use abreast_log::{
    Batch, BatchError, BatchHeader, Draft, Epoch, Event, Mark, Packer, Point, Position,
    RecordBuilder, Sequencer, Write,
};
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

/// Where a batch's header has its codec and flags.
const FLAGS: usize = 25;

proptest! {
    /// Keys repeat, so a write often leaves out its key across an event. Bytes look like tags.
    #[test]
    fn writes_and_events_come_back_apart_and_in_order(
        entries in prop::collection::vec((0..5_u8, prop::collection::vec(3..5_u8, 0..3)), 0..12)
    ) {
        let (mut builder, mut writes, mut events) = (RecordBuilder::default(), vec![], vec![]);
        for (kind, bytes) in &entries {
            match kind {
                0 => writes.push(Write::Object { key: bytes, field: bytes, value: Some(bytes) }),
                1 => writes.push(Write::ClearMembers { key: bytes }),
                2 => writes.push(Write::ClearAll),
                _ => {
                    events.push(Event { kind: *kind, payload: bytes });
                    builder.push_event(events[events.len() - 1]);
                    continue;
                }
            }
            builder.push(writes[writes.len() - 1]);
        }
        let record = builder.record();
        prop_assert_eq!(record.has_events(), !events.is_empty());
        prop_assert_eq!(record.events().collect::<Vec<_>>(), events);
        prop_assert_eq!(record.writes().collect::<Vec<_>>(), writes);
    }
}

#[test]
fn only_a_batch_with_events_says_so_also_once_it_is_packed_and_shipped() {
    let (sequencer, mut packer) = (Sequencer::new(Mark::default(), Epoch(1)), Packer::start());
    let event = Event { kind: 7, payload: b"news" };
    for (round, has_event) in (0..).zip([false, true, false]) {
        for index in 0..3 {
            let mut record = RecordBuilder::default();
            record.push(Write::Object { key: b"k", field: b"", value: Some(&[0; 5000]) });
            if has_event && index == 1 {
                record.push_event(event);
            }
            sequencer.append(Draft { record: record.record(), ..Draft::tick(0) }).unwrap();
        }
        let packed = packer.pack(sequencer.seal(Point::Plain)).remove(0);
        let batch = Batch::decode(packed.bytes().clone()).unwrap();
        assert!(batch.header().is_packed());
        assert_eq!(batch.header().has_events(), has_event);
        let expected = Vec::from_iter(has_event.then_some((Position(3 * round + 2), event)));
        assert_eq!(batch.events().collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_codec_or_flag_of_a_later_version_is_refused() {
    let end = Mark { position: Position(1), ..Mark::default() };
    let batch = Batch::new([RecordBuilder::default().record()], end, Point::Plain);
    for flags in 0..=u8::MAX {
        let mut bytes = batch.bytes().to_vec();
        bytes[FLAGS] = flags;
        let checksum = xxh3_64(&bytes[4..BatchHeader::SIZE]) as u32;
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        let expected = (flags > 1).then_some(BatchError::Unsupported);
        assert_eq!(Batch::decode(bytes.into()).err(), expected, "{flags:08b}");
    }
}
