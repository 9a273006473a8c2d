//! Chooses a table's fragments and templates.
//!
//! It starts with far too many fragments: the common strings of a sample, each up to where its
//! continuations part. Then, as SentencePiece does, it parses the sample again and again, and drops the
//! fragments that would be missed least. The codes that are left go to the commonest tails.

use std::collections::HashMap;

use super::{
    BUCKET_BITS, CODES, Fragment, LEAST_MATCH, Matcher, Padded, Step, Template, TemplateTable,
    WINDOW, bucket_of,
};
use crate::lsm::symbols::{LEAST_USES, most_used_first};

/// So small a table learns no more from a larger sample.
const MOST_SAMPLE_BYTES: usize = 256 << 10;
const MOST_CANDIDATES: usize = 4096;
const MOST_FRAGMENTS: usize = 96;
/// It bounds the encoder's work for a byte, whatever the data.
const MOST_IN_BUCKET: usize = 8;
/// A step is reckoned as this many bytes: its code, and its time.
const STEP_COST: usize = 2;
/// A fragment that would stand in for a longer one is credited with one in this many of its uses.
/// Data drifts, as the leading bytes of timestamps do, and the shorter one then still matches.
const STAND_IN_RATIO: usize = 16;

impl Fragment {
    /// The start of `bytes`.
    pub(super) fn new(bytes: &[u8]) -> Self {
        let (mut fragment, len) = (Self::default(), bytes.len().min(WINDOW));
        fragment.bytes[..len].copy_from_slice(&bytes[..len]);
        Self { len: len as u8, ..fragment }
    }

    fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

impl TemplateTable {
    pub(in crate::lsm) fn train(sample: &[&[u8]]) -> Box<Self> {
        let stride = sample.iter().map(|piece| piece.len()).sum::<usize>() / MOST_SAMPLE_BYTES + 1;
        let sample = Vec::from_iter(sample.iter().copied().step_by(stride));
        let mut fragments = candidates(&sample);
        loop {
            let kept = (fragments.len() * 3 / 4).max(MOST_FRAGMENTS);
            fragments = most_missed(&fragments, &sample, kept);
            if kept == MOST_FRAGMENTS {
                break;
            }
        }
        let mut uses = HashMap::new();
        parse_all(&Matcher::new(&fragments), &sample, WINDOW, |step| {
            *uses.entry((step.fragment, step.tail)).or_default() += 1;
        });
        let open = (0..fragments.len()).map(|place| (place, None));
        let closed = most_used_first(uses).map(|(place, tail)| (place, Some(tail)));
        let template = |(place, tail)| Template { fragment: fragments[place], tail };
        Self::new(&Vec::from_iter(open.chain(closed).take(CODES).map(template)))
    }
}

fn parse_all(matcher: &Matcher, pieces: &[&[u8]], most_len: usize, mut visit: impl FnMut(Step)) {
    let mut input = Padded::default();
    for piece in pieces {
        input.0[..piece.len()].copy_from_slice(piece);
        matcher.parse(&input, 0..piece.len(), most_len, &mut visit);
    }
}

/// The empty fragment, and the strings of `sample` that would cover most of it.
fn candidates(sample: &[&[u8]]) -> Vec<Fragment> {
    let suffixes = sample.iter().flat_map(|piece| (0..piece.len()).map(|at| &piece[at..]));
    let mut windows = Vec::from_iter(suffixes.map(Fragment::new));
    windows.sort_unstable_by_key(|window| (u128::from_be_bytes(window.bytes), window.len));
    let mut found = Vec::new();
    find_forks(&windows, 0, (0, 0), &mut found);

    let mut in_bucket = vec![0; 1 << BUCKET_BITS];
    let has_room = |fragment: &Fragment| {
        let count = &mut in_bucket[bucket_of(u128::from_le_bytes(fragment.bytes))];
        *count += 1;
        *count <= MOST_IN_BUCKET
    };
    let best = most_used_first(found).filter(has_room).take(MOST_CANDIDATES);
    [Fragment::default()].into_iter().chain(best).collect()
}

/// Walks the trie of sorted `windows`, which share `len` bytes. Adds to `found` each prefix at which
/// they part, with the bytes that it covers beyond its `parent`, whose length and count are given.
fn find_forks(
    windows: &[Fragment],
    len: usize,
    mut parent: (usize, usize),
    found: &mut Vec<(Fragment, usize)>,
) {
    let next_byte = |window: &Fragment| window.as_bytes().get(len).copied();
    let branches = windows.chunk_by(|a, b| next_byte(a) == next_byte(b));
    let branches = branches.filter(|it| it.len() >= LEAST_USES && next_byte(&it[0]).is_some());
    let is_fork = branches.clone().all(|branch| 10 * branch.len() < 9 * windows.len());
    let gain = (len - parent.0) * windows.len();
    // This leaves out a parent that is followed by just the first digit of a number.
    if len >= LEAST_MATCH && is_fork && 2 * gain >= parent.1 {
        found.push((Fragment::new(&windows[0].bytes[..len]), gain));
        parent = (len, windows.len());
    }
    branches.for_each(|branch| find_forks(branch, len + 1, parent, found));
}

/// The empty fragment, and up to `count` others without which `sample` would grow most.
fn most_missed(fragments: &[Fragment], sample: &[&[u8]], count: usize) -> Vec<Fragment> {
    let (matcher, mut uses) = (Matcher::new(fragments), vec![0; fragments.len()]);
    parse_all(&matcher, sample, WINDOW, |step| uses[step.fragment] += 1);
    let (mut credited, mut savings) = (uses.clone(), vec![0; fragments.len()]);
    for (place, fragment) in fragments.iter().enumerate().skip(1) {
        let (bytes, mut cost) = (fragment.as_bytes(), 0);
        parse_all(&matcher, &[bytes], bytes.len() - 1, |step| {
            // A tail with no fragment would mostly join the step before.
            cost += step.tail.stored_bytes() + if step.fragment == 0 { 0 } else { STEP_COST };
            credited[step.fragment] += uses[place] / STAND_IN_RATIO;
        });
        savings[place] = cost.saturating_sub(STEP_COST);
    }
    let losses = (1..fragments.len()).map(|at| (fragments[at], credited[at] * savings[at]));
    let best = most_used_first(losses.filter(|(_, loss)| *loss > 0)).take(count);
    [Fragment::default()].into_iter().chain(best).collect()
}
