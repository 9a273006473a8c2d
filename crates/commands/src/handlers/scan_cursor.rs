//! What the 32 bits of a cursor of `SCAN` say.
//!
//! A key's hash depends on its space, so a swap or a flush gives a database another order. A cursor
//! therefore ends in its space's [mark](Space::mark), and means nothing in any other. But it stays good
//! for its own space, however that has been refilled, and a database that is reloaded again and again
//! goes round a few spaces. So a scan that has met a move keeps its place in two, more coarsely.
//!
//! | cursor | its bits, from the highest |
//! | --- | --- |
//! | plain | a place, whose last 8 bits are the mark, and whose 6 before those are not all set |
//! | of a pair | the place less one (7), the other place (6), the other mark (5), all set (6), the mark (8) |
//!
//! Version 0.3 reads either as a place, which is no later than the true one.

use abreast_view::Space;
use rand::{Rng, rng};

const PAIR_FLAG: u32 = 0x3f << 8;
/// Only marks below this are kept in pairs. A flush takes the lowest that is free.
const PAIRED_MARKS: u32 = 32;
/// How many of the low bits of a pair's two places are dropped.
const COARSENESS: [u32; 2] = [57, 58];
/// How many places a pair can keep for the other space.
pub(super) const KEPT_PLACES: usize = 1 << (u64::BITS - COARSENESS[1]);

/// All names before `next`, in the order of the space with that `mark`, have been listed.
#[derive(Clone, Copy, Debug)]
struct Place {
    mark: u32,
    next: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Cursor {
    current: Place,
    other: Option<Place>,
}

impl Cursor {
    /// At the view's cursor `next`.
    pub(super) fn at(next: u64, space: Space) -> Self {
        Self { current: Place { mark: space.mark(), next }, other: None }
    }

    /// Reads a client's cursor for a database that is in `space`, and says whether it has lost its place.
    pub(super) fn resume(bits: u32, space: Space, keeps_pairs: bool) -> (Self, bool) {
        let (Self { current, other }, start) = (Self::decode(bits), Self::at(0, space));
        if bits == 0 {
            return (start, false);
        }
        if current.mark == space.mark() && (keeps_pairs || other.is_none()) {
            return (Self { current, other }, false);
        }
        let cursor = match other {
            _ if !keeps_pairs || current.mark.max(space.mark()) >= PAIRED_MARKS => start,
            Some(other) if other.mark == space.mark() => {
                Self { current: other, other: Some(current) }
            }
            Some(other) => Self { other: Some(worth_keeping([current, other])), ..start },
            // It may be a cursor of version 0.3, whose mark means nothing.
            None => Self { other: Some(Place { next: 0, ..current }), ..start },
        };
        (cursor, true)
    }

    fn decode(bits: u32) -> Self {
        let (mark, wide) = (bits % Space::MARKS, u64::from(bits));
        if bits & PAIR_FLAG != PAIR_FLAG || mark >= PAIRED_MARKS {
            return Self { current: Place { mark, next: wide << u32::BITS }, other: None };
        }
        let other = Place { mark: (bits >> 14) % PAIRED_MARKS, next: wide >> 19 << COARSENESS[1] };
        let next = ((wide >> 25) + 1) << COARSENESS[0];
        Self { current: Place { mark, next }, other: Some(other) }
    }

    /// The view's cursor.
    pub(super) fn start(self) -> u64 {
        self.current.next
    }

    /// The last place after this one, and up to `reached`, that a client's cursor can name, with that cursor.
    pub(super) fn last_stop(self, reached: u64) -> Option<(u64, u32)> {
        let mark = self.current.mark;
        let bits = match self.other {
            Some(other) => {
                let place = ((reached >> COARSENESS[0]) as u32).checked_sub(1)?;
                let other_place = (other.next >> COARSENESS[1]) as u32;
                place << 25 | other_place << 19 | other.mark << 14 | PAIR_FLAG | mark
            }
            None => {
                let reached = (reached >> u32::BITS) as u32;
                let bits = reached - reached.checked_sub(mark)? % Space::MARKS;
                if bits & PAIR_FLAG == PAIR_FLAG { bits - Space::MARKS } else { bits }
            }
        };
        Some((Self::decode(bits).start(), bits)).filter(|(stop, _)| *stop > self.start())
    }
}

/// Usually the further. Not always, since the database may never come back to that space.
fn worth_keeping(mut places: [Place; 2]) -> Place {
    places.sort_by_key(|place| place.next);
    let [nearer, further] = places;
    if rng().random_range(0..=further.next) < nearer.next / 4 { nearer } else { further }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_scan_skips_nothing_and_ends_though_its_database_moves_after_every_page() {
        for round in [&[1, 0][..], &[1, 16, 17], &[16, 1, 17, 18, 19]] {
            let spaces = [0].iter().chain(round.iter().cycle()).map(|number| Space(*number));
            let (mut bits, mut listed) = (0, BTreeMap::new());
            let has_ended = spaces.take(1_000_000).any(|space| {
                let (cursor, _) = Cursor::resume(bits, space, true);
                let listed = listed.entry(space).or_insert(0);
                assert!(cursor.start() <= *listed);
                let Some(reached) = cursor.start().checked_add(u64::MAX / 40) else { return true };
                let stop;
                (stop, bits) = cursor.last_stop(reached).unwrap();
                *listed = reached.min(stop).max(*listed);
                false
            });
            assert!(has_ended, "{round:?}");
        }
    }

    #[test]
    fn no_plain_cursor_reads_as_a_pair() {
        let cursor = Cursor::at(0, Space(3));
        for reached in (4..1 << 16).map(|it: u64| it << u32::BITS) {
            let (stop, bits) = cursor.last_stop(reached).unwrap();
            assert!(stop <= reached && stop == u64::from(bits) << u32::BITS);
        }
    }
}
