//! What the 32 bits of a cursor of `SCAN` say.
//!
//! A key's hash depends on its space, so a swap or a flush gives a database another order. A cursor
//! therefore ends in its space's [mark](Space::mark), and means nothing in any other. But it stays good
//! for its own space, however that has been refilled, and a database that is reloaded again and again
//! goes round a few spaces. So a scan that has met a move keeps its place in two, more coarsely.
//!
//! Every cursor is its own place, as version 0.3 reads it. A scan stops only where the low bits say the rest:
//!
//! | cursor | its low bits, from the highest |
//! | --- | --- |
//! | plain | not all set (6), the mark (8) |
//! | of a pair | the other place (6), the other mark (5), all set (6), the mark (8) |
//! | in a space that shares its mark | more of the space's number (6), all set (6), the mark (8) |

use abreast_view::Space;
use rand::{Rng, rng};

const NOT_PLAIN: u32 = 0x3f << 8;
/// Only marks below this are kept in pairs. A flush takes the lowest that is free.
const PAIRED_MARKS: u32 = Space::UNSHARED_MARKS;
/// How many spaces the last form tells apart.
const LONG_MARKS: u32 = Space::MARKS << 6;
/// How many of the low bits of a pair's other place are dropped.
const COARSENESS: u32 = 58;
/// How many places a pair can keep for the other space.
pub(super) const KEPT_PLACES: usize = 1 << (u64::BITS - COARSENESS);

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
        Self { current: Place { mark: long_mark(space), next }, other: None }
    }

    /// Reads a client's cursor for a database that is in `space`, and says whether it has lost its place.
    pub(super) fn resume(bits: u32, space: Space, keeps_pairs: bool) -> (Self, bool) {
        let (Self { current, other }, start) = (Self::decode(bits), Self::at(0, space));
        if bits == 0 {
            return (start, false);
        }
        if current.mark == long_mark(space) {
            return (Self { current, other: other.filter(|_| keeps_pairs) }, false);
        }
        let cursor = match other {
            _ if !keeps_pairs || current.mark.max(long_mark(space)) >= PAIRED_MARKS => start,
            Some(other) if other.mark == long_mark(space) => {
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
        let (mark, other) = match mark {
            _ if bits & NOT_PLAIN != NOT_PLAIN => (mark, None),
            PAIRED_MARKS.. => (((bits >> 14 << 8) | mark) % LONG_MARKS, None),
            _ => (
                mark,
                Some(Place { mark: (bits >> 14) % PAIRED_MARKS, next: wide >> 19 << COARSENESS }),
            ),
        };
        Self { current: Place { mark, next: wide << u32::BITS }, other }
    }

    /// The view's cursor.
    pub(super) fn start(self) -> u64 {
        self.current.next
    }

    /// The last place after this one, and up to `reached`, that a client's cursor can name, with that cursor.
    pub(super) fn last_stop(self, reached: u64) -> Option<(u64, u32)> {
        let (mark, reached) = (self.current.mark, (reached >> u32::BITS) as u32);
        let ending_in =
            |low: u32, width: u32| Some(reached - reached.checked_sub(low)? % (1 << width));
        let bits = match self.other {
            Some(other) => {
                let other_place = (other.next >> COARSENESS) as u32;
                ending_in(other_place << 19 | other.mark << 14 | NOT_PLAIN | mark, 25)?
            }
            None if mark >= Space::MARKS => {
                ending_in(mark >> 8 << 14 | NOT_PLAIN | (mark % Space::MARKS), 20)?
            }
            None => match ending_in(mark, 8)? {
                bits if bits & NOT_PLAIN == NOT_PLAIN => bits - Space::MARKS,
                bits => bits,
            },
        };
        Some((u64::from(bits) << u32::BITS, bits)).filter(|(stop, _)| *stop > self.start())
    }
}

/// All that a cursor says of `space`.
fn long_mark(space: Space) -> u32 {
    if space.mark() < Space::UNSHARED_MARKS { space.mark() } else { space.0 % LONG_MARKS }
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
    fn a_cursor_resumes_only_in_its_own_space_of_those_that_share_its_mark() {
        let spaces = [40, 40 + 256, 40 + 63 * 256].map(Space);
        for (from, to) in spaces.into_iter().flat_map(|from| spaces.map(|to| (from, to))) {
            let (stop, bits) = Cursor::at(0, from).last_stop(u64::MAX / 3).unwrap();
            assert!(u64::from(bits) << u32::BITS <= stop && stop <= u64::MAX / 3);
            assert_eq!(Cursor::resume(bits, to, true).0.start(), if from == to { stop } else { 0 });
        }
    }

    #[test]
    fn until_a_move_no_cursor_resumes_later_than_version_0_3_meant() {
        for bits in (0..1 << 22).map(|it: u32| it.wrapping_mul(0x9e37_79b9)) {
            for space in [0, 40, 296].map(Space) {
                assert!(
                    Cursor::resume(bits, space, false).0.start() <= u64::from(bits) << u32::BITS
                );
            }
        }
    }

    #[test]
    fn no_plain_cursor_reads_as_a_pair() {
        let cursor = Cursor::at(0, Space(3));
        for reached in (4..1 << 16).map(|it: u64| it << u32::BITS) {
            let (stop, bits) = cursor.last_stop(reached).unwrap();
            assert!(stop <= reached && stop == u64::from(bits) << u32::BITS);
            assert!(Cursor::decode(bits).other.is_none());
        }
    }
}
