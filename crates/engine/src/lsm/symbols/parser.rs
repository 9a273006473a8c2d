//! Cuts input into symbols, longest match first.
//!
//! Where a symbol starts depends on the one before, and each match waits for two loads. So the parser
//! divides its input into *lanes*, and takes a step in each before the next in any.

use std::ops::Range;

use super::{Match, SymbolTable, WORD, put_codes};
use crate::lsm::bits::word_at;

/// [`Parser::parse_pieces`] takes fewer bytes than this.
pub(in crate::lsm) const BATCH_BYTES: usize = 4 << 10;
const MOST_LANES: usize = 4;
/// No symbol reaches from one lane into the next, which costs a shorter input than this too much.
const LEAST_DIVIDED_BYTES: usize = 64;
/// Room for a lane's symbols. One that has ended writes past its last.
const LANE_ROOM: usize = 2 * BATCH_BYTES / MOST_LANES;

/// It is only buffers, which would take too long to clear for each value.
///
/// Indexes are taken modulo their sizes, which changes nothing and saves the bounds checks.
pub(in crate::lsm) struct Parser {
    /// The input, and room to read a word from its last byte.
    padded: [u8; BATCH_BYTES + WORD],
    lanes: [[Match; LANE_ROOM]; MOST_LANES],
    joined: Vec<Match>,
    /// The rest is for pieces. From its ninth byte on, this has the longest symbol that may start at
    /// each byte of the input.
    limits: [u8; WORD + BATCH_BYTES],
    /// For each byte at which a symbol ends: how many its lane has up to there.
    counts: [u16; BATCH_BYTES],
    /// Where each lane ends in the input, and where it starts in `joined`.
    lane_ends: [usize; MOST_LANES],
    lane_starts: [usize; MOST_LANES],
}

impl Default for Parser {
    fn default() -> Self {
        Self {
            padded: [0; _],
            lanes: [[Match::default(); _]; _],
            joined: Vec::new(),
            limits: [0; _],
            counts: [0; _],
            lane_ends: [0; _],
            lane_starts: [0; _],
        }
    }
}

impl Parser {
    /// The symbols of `input`.
    pub(super) fn parse(&mut self, table: &SymbolTable, input: &[u8]) -> &[Match] {
        match input.len() {
            ..LEAST_DIVIDED_BYTES => self.parse_in_lanes::<1, false>(table, input),
            _ => self.parse_in_lanes::<MOST_LANES, false>(table, input),
        }
        &self.joined
    }

    /// Parses `input` so that a symbol ends at each of `ends`, for [`Self::put_piece`].
    pub(in crate::lsm) fn parse_pieces(
        &mut self,
        table: &SymbolTable,
        input: &[u8],
        ends: &[usize],
    ) {
        self.limits[WORD..][..input.len()].fill(WORD as u8);
        // Backward, since this reaches into the piece before a short one.
        for &end in ends.iter().rev() {
            self.limits[end..end + WORD].copy_from_slice(&[8, 7, 6, 5, 4, 3, 2, 1]);
        }
        self.parse_in_lanes::<MOST_LANES, true>(table, input);
    }

    /// Appends the stored codes of one of those pieces.
    #[inline]
    pub(in crate::lsm) fn put_piece(&self, piece: Range<usize>, out: &mut Vec<u8>) {
        let symbols_before = |at: usize| {
            let lane = self.lane_ends.iter().filter(|end| **end < at).count();
            self.lane_starts[lane] + usize::from(self.counts[at])
        };
        put_codes(&self.joined[symbols_before(piece.start)..symbols_before(piece.end)], out);
    }

    fn parse_in_lanes<const LANES: usize, const HAS_PIECES: bool>(
        &mut self,
        table: &SymbolTable,
        input: &[u8],
    ) {
        self.padded[..input.len()].copy_from_slice(input);
        let mut step = |lane: usize, count: usize, at: usize, most_len: usize| {
            let at = at % BATCH_BYTES;
            let limit = if HAS_PIECES { self.limits[WORD + at].into() } else { WORD };
            let found = table.longest_match(word_at(&self.padded, at), most_len.min(limit));
            self.lanes[lane][count % LANE_ROOM] = found;
            if HAS_PIECES {
                self.counts[at] = count as u16;
            }
            found.len()
        };
        let mut at: [usize; LANES] = std::array::from_fn(|lane| input.len() * lane / LANES);
        let ends: [usize; LANES] = std::array::from_fn(|lane| input.len() * (lane + 1) / LANES);
        let mut in_step = 0;
        while (0..LANES).all(|lane| at[lane] + WORD <= ends[lane]) {
            for (lane, at) in at.iter_mut().enumerate() {
                *at += step(lane, in_step, *at, usize::MAX);
            }
            in_step += 1;
        }
        let mut counts = [in_step; LANES];
        while (0..LANES).fold(0, |left, lane| left | (ends[lane] - at[lane])) > 0 {
            for lane in 0..LANES {
                // A lane that has ended goes through the motions, which is cheaper than a branch.
                let left = ends[lane] - at[lane];
                at[lane] += step(lane, counts[lane], at[lane], left).min(left);
                counts[lane] += usize::from(left > 0);
            }
        }
        self.joined.clear();
        for lane in 0..LANES {
            (self.lane_starts[lane], self.lane_ends[lane]) = (self.joined.len(), ends[lane]);
            self.joined.extend_from_slice(&self.lanes[lane][..counts[lane]]);
        }
        // Backward, since an empty lane ends where the one before it does.
        (0..LANES).rev().for_each(|lane| self.counts[ends[lane]] = counts[lane] as u16);
    }
}
