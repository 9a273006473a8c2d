//! When a batch was written, if the log's time does not say.
//!
//! The log's time waits for peers' clocks, so that no key expires early. Writes do not wait for it.
//! So a batch's [`Mark::time_ms`](crate::Mark::time_ms) can be earlier than the moment at which one of
//! its writes was sent. And since it never goes back, it can be later than a clock that has been corrected.
//! Such a batch begins with an event that has a time at which all of its writes had been sent, and none
//! had been acknowledged.

use std::ops::RangeInclusive;

use crate::{Batch, Event, RecordBuilder};

/// The kind of that event. Its payload is the time, on the log's scale, in eight bytes.
const TRUE_TIME_EVENT: u8 = 7;
/// No write is further than this from a time that a peer has borne out: the lease ends first.
/// So a clock that says otherwise has jumped.
const MAX_SHIFT_MS: u64 = 500;

/// A record of that event alone, unless `log_time_ms` is one of the `true_times_ms`.
/// It takes 11 bytes, for which even [`Batch::MAX_SIZE`] has room.
pub(crate) fn stamp(
    log_time_ms: u64,
    (true_times_ms, confirmed_ms): &(RangeInclusive<u64>, u64),
) -> Option<RecordBuilder> {
    let latest_ms = log_time_ms.max(*confirmed_ms).saturating_add(MAX_SHIFT_MS);
    let time_ms = log_time_ms
        .clamp(*true_times_ms.start(), *true_times_ms.end())
        .clamp(log_time_ms.saturating_sub(MAX_SHIFT_MS), latest_ms);
    (time_ms != log_time_ms).then(|| {
        let mut record = RecordBuilder::default();
        record.push_event(Event { kind: TRUE_TIME_EVENT, payload: &time_ms.to_le_bytes() });
        record
    })
}

impl Batch {
    /// A time, on the log's scale, at which all its writes had been sent and none had been acknowledged.
    pub fn true_time_ms(&self) -> u64 {
        let first = self.header().has_events().then(|| self.records().next()?.1.events().next());
        let stamp = first.flatten().filter(|event| event.kind == TRUE_TIME_EVENT);
        let time_ms = stamp.and_then(|event| event.payload.try_into().ok());
        time_ms.map_or(self.end().time_ms, u64::from_le_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchHeader, Draft, Epoch, MAX_RECORD_BYTES, Mark, Point, Sequencer, Write};

    /// Seals records of these `sizes`, which ran at the time 100, and gives the last batch.
    fn seal(sizes: &[usize], point: Point, true_times_ms: RangeInclusive<u64>) -> Batch {
        let sequencer = Sequencer::new(Mark::default(), Epoch(1));
        for &size in sizes {
            let (mut record, key) = (RecordBuilder::default(), vec![0; size]);
            for overhead in (2..6).filter(|_| size > 0) {
                record.clear();
                record.push(Write::ClearMembers { key: &key[overhead..] });
                if record.record().size() == size {
                    break;
                }
            }
            sequencer.append(Draft { record: record.record(), ..Draft::tick(100) }).unwrap();
        }
        let batch = sequencer.seal_with(point, usize::MAX, || (true_times_ms, 0)).pop().unwrap();
        Batch::decode(batch.bytes().clone()).unwrap()
    }

    #[test]
    fn a_batch_has_the_time_that_the_log_was_held_back_from() {
        let held = seal(&[9, 9], Point::Plain, 350..=400);
        assert_eq!((held.end().time_ms, held.true_time_ms()), (100, 350));
        assert!(held.records().map(|(_, record)| record.writes().count()).eq([1, 1]));
        assert!(!seal(&[9], Point::Plain, 100..=400).header().has_events());
        assert_eq!(seal(&[9], Point::Plain, 50..=400).true_time_ms(), 100);
    }

    #[test]
    fn it_follows_a_clock_that_is_behind_the_log_and_no_clock_far() {
        assert_eq!(seal(&[9], Point::Plain, 0..=40).true_time_ms(), 40);
        assert_eq!(seal(&[9], Point::Plain, 9000..=9000).true_time_ms(), 100 + MAX_SHIFT_MS);
    }

    #[test]
    fn it_follows_as_far_as_a_peer_has_borne_the_clock_out() {
        let sequencer = Sequencer::new(Mark::default(), Epoch(1));
        sequencer.append(Draft::tick(100)).unwrap();
        let batches = sequencer.seal_with(Point::Verify, usize::MAX, || (9000..=9000, 8900));
        assert_eq!(batches[0].true_time_ms(), 9000);
    }

    #[test]
    fn a_batch_without_writes_has_it_only_if_an_archive_can_begin_there() {
        assert!(!seal(&[0], Point::Checkpoint, 350..=400).header().has_writes());
        assert_eq!(seal(&[0], Point::Verify, 350..=400).true_time_ms(), 350);
    }

    #[test]
    fn the_largest_batch_has_room_for_it() {
        let nearly_full = Batch::FULL_SIZE - BatchHeader::SIZE - crate::varint::MAX_SIZE - 1;
        let batch = seal(&[nearly_full, MAX_RECORD_BYTES], Point::Plain, 350..=400);
        assert_eq!((batch.header().records, batch.true_time_ms()), (2, 350));
    }
}
