//! Writes the format's lengths, numbers and strings.

use crate::StreamId;
use crate::codes::{LENGTH_14, LENGTH_32, LENGTH_64, LIBRARY};
use crate::part::id_to_bytes;

/// Where RDB bytes go. An output that can fail remembers that, and ignores what follows.
pub trait Output {
    /// Adds bytes as they are.
    fn put(&mut self, bytes: &[u8]);

    /// A length, or any other unsigned number.
    #[inline]
    fn put_length(&mut self, len: u64) {
        let [.., a, b, c, d] = len.to_be_bytes();
        match len {
            ..0x40 => self.put(&[d]),
            0x40..0x4000 => self.put(&[LENGTH_14 | c, d]),
            0x4000..0x1_0000_0000 => self.put(&[LENGTH_32, a, b, c, d]),
            _ => {
                self.put(&[LENGTH_64]);
                self.put(&len.to_be_bytes());
            }
        }
    }

    /// A string, which is its length and its bytes.
    #[inline]
    fn put_string(&mut self, bytes: &[u8]) {
        self.put_length(bytes.len() as u64);
        self.put(bytes);
    }

    /// The score of a sorted set's member.
    fn put_score(&mut self, score: f64) {
        self.put(&score.to_le_bytes());
    }

    /// Milliseconds since 1970.
    fn put_time(&mut self, time_ms: u64) {
        self.put(&time_ms.min(i64::MAX as u64).to_le_bytes());
    }

    /// A stream's or a group's counter that is an id.
    fn put_id(&mut self, (ms, sequence): StreamId) {
        self.put_length(ms);
        self.put_length(sequence);
    }

    /// The id of a pending entry.
    fn put_pending_id(&mut self, id: StreamId) {
        self.put(&id_to_bytes(id));
    }

    /// A library of functions, in a file or in the payload of `FUNCTION DUMP`.
    fn put_library(&mut self, source: &[u8]) {
        self.put(&[LIBRARY]);
        self.put_string(source);
    }
}

impl Output for Vec<u8> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}
