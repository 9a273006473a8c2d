//! Redis's HyperLogLog: its bytes, its hash and its estimate. Clients can write any bytes to a string,
//! so nothing here trusts them.
//!
//! The header is `HYLL`, an encoding, three unused bytes and a little-endian count, which is stale if
//! its top bit is set. Then come 16,384 registers. The *dense* encoding packs each in six bits, from
//! the low end of each byte. The *sparse* one has runs of equal registers:
//!
//! | bytes | stand for |
//! | --- | --- |
//! | `00nnnnnn` | n + 1 zeros |
//! | `01nnnnnn nnnnnnnn` | n + 1 zeros |
//! | `1vvvvvnn` | n + 1 registers that hold v + 1 |

use std::ops::Range;

use abreast_budget::Charge;

use crate::failure::{Failure, Outcome, error};

const INDEX_BITS: u32 = 14;
/// The bits of a hash that do not choose the register.
const RANK_BITS: usize = 50;
pub(crate) const REGISTERS: usize = 1 << INDEX_BITS;

pub(crate) const HEADER_BYTES: usize = 16;
const ENCODING_AT: usize = 4;
const DENSE: u8 = 0;
const SPARSE: u8 = 1;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTERS / 4 * 3;
/// A longer sparse value is written as a dense one. It is Redis's default `hll-sparse-max-bytes`.
const MAX_SPARSE_BYTES: usize = 3000;
/// The longest valid value, in which each register is a run of two bytes.
pub(crate) const MAX_BYTES: usize = HEADER_BYTES + 2 * REGISTERS;

const INVALID: Failure = error("WRONGTYPE Key is not a valid HyperLogLog string value.");
const CORRUPT: Failure = error("INVALIDOBJ Corrupted HLL object detected");

/// The start of a value whose encoding is known, and whose length is right if it is dense.
#[derive(Clone, Copy)]
pub(crate) struct Header([u8; HEADER_BYTES]);

impl Header {
    /// Sparse, with a count of zero.
    pub(crate) const EMPTY: Self = Self(*b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\0");

    /// Reads the `start` of a value of `len` bytes.
    pub(crate) fn parse(start: &[u8], len: usize) -> Outcome<Self> {
        let header = *start.first_chunk().filter(|it| it.starts_with(b"HYLL")).ok_or(INVALID)?;
        match (header[ENCODING_AT], len) {
            (DENSE, DENSE_BYTES) | (SPARSE, _) => Ok(Self(header)),
            _ => Err(INVALID),
        }
    }

    pub(crate) fn is_dense(self) -> bool {
        self.0[ENCODING_AT] == DENSE
    }

    /// The count that Redis left in a value, unless the value has changed since.
    pub(crate) fn cached_count(self) -> Option<i64> {
        self.0.last_chunk().map(|count| i64::from_le_bytes(*count)).filter(|count| *count >= 0)
    }

    /// Its bytes after a change to the registers, which makes its count stale.
    pub(crate) fn after_change(mut self) -> [u8; HEADER_BYTES] {
        self.0[HEADER_BYTES - 1] |= 0x80;
        self.0
    }
}

/// The register that an element chooses, and what it raises that to.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    register: usize,
    rank: u8,
}

impl Sample {
    pub(crate) fn of(element: &[u8]) -> Self {
        let hash = murmur_hash_64a(element, 0xadc8_3b19);
        let rank = (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() as u8 + 1;
        Self { register: hash as usize % REGISTERS, rank }
    }

    /// The three bytes of a dense value that hold its register.
    pub(crate) fn dense_place(self) -> Range<usize> {
        let start = HEADER_BYTES + self.register / 4 * 3;
        start..start + 3
    }

    /// What those bytes become, if they change.
    pub(crate) fn raise_dense(self, bytes: &[u8]) -> Option<[u8; 3]> {
        let mut four = unpack(*bytes.first_chunk()?);
        let old = std::mem::replace(&mut four[self.register % 4], self.rank);
        (old < self.rank).then(|| pack(four))
    }

    /// Raises its register in a sparse `value`, without unpacking the others.
    pub(crate) fn raise_sparse(self, header: Header, value: &[u8]) -> Outcome<Raised> {
        let mut old = 0;
        each_run(value, |registers, rank| {
            old = if registers.contains(&self.register) { rank } else { old };
        })?;
        if old >= self.rank {
            return Ok(Raised::Not);
        }
        let mut sparse = SparseWriter::new(header, value.len() + 4);
        each_run(value, |registers, rank| {
            if registers.contains(&self.register) {
                sparse.add(rank, self.register - registers.start);
                sparse.add(self.rank, 1);
                sparse.add(rank, registers.end - self.register - 1);
            } else {
                sparse.add(rank, registers.len());
            }
        })?;
        Ok(sparse.finish().map_or(Raised::NoLongerSparse, Raised::To))
    }
}

/// What became of a sparse value.
pub(crate) enum Raised {
    Not,
    To(Vec<u8>),
    NoLongerSparse,
}

#[inline(always)]
fn unpack([a, b, c]: [u8; 3]) -> [u8; 4] {
    let bits = u32::from_le_bytes([a, b, c, 0]);
    (bits & 0x3f | bits << 2 & 0x3f00 | bits << 4 & 0x3f_0000 | bits << 6 & 0x3f00_0000)
        .to_le_bytes()
}

#[inline(always)]
fn pack([a, b, c, d]: [u8; 4]) -> [u8; 3] {
    [a | b << 6, b >> 2 | c << 4, c >> 4 | d << 2]
}

/// Shows `visit` the registers and the rank of each run of a sparse value. They must cover exactly all.
#[inline]
fn each_run(value: &[u8], mut visit: impl FnMut(Range<usize>, u8)) -> Outcome {
    let (mut runs, mut next) = (&value[HEADER_BYTES..], 0);
    while let Some(&code) = runs.split_off_first() {
        let low = usize::from(code & 0x3f);
        let (rank, len) = match code >> 6 {
            0 => (0, low + 1),
            1 => (0, (low << 8 | usize::from(*runs.split_off_first().ok_or(CORRUPT)?)) + 1),
            _ => ((code >> 2 & 0x1f) + 1, (low & 3) + 1),
        };
        if next + len > REGISTERS {
            return Err(CORRUPT);
        }
        visit(next..next + len, rank);
        next += len;
    }
    if next == REGISTERS { Ok(()) } else { Err(CORRUPT) }
}

/// Makes a sparse value from runs, and joins those of one rank.
struct SparseWriter {
    value: Vec<u8>,
    /// The rank and the length of the run that is yet to be written.
    last: (u8, usize),
    fits: bool,
}

impl SparseWriter {
    fn new(header: Header, expected_bytes: usize) -> Self {
        let mut value = Vec::with_capacity(expected_bytes);
        value.extend(header.after_change());
        Self { value, last: (0, 0), fits: true }
    }

    #[inline]
    fn add(&mut self, rank: u8, len: usize) {
        if rank != self.last.0 && len > 0 {
            self.write_last();
            self.last = (rank, 0);
        }
        self.last.1 += len;
    }

    #[inline]
    fn write_last(&mut self) {
        match self.last {
            (_, 0) => {}
            (0, len @ ..=64) => self.value.push(len as u8 - 1),
            (0, len) => self.value.extend((0x4000 | (len - 1) as u16).to_be_bytes()),
            (rank @ ..=32, len) => {
                for done in (0..len).step_by(4) {
                    self.value.push(0x80 | (rank - 1) << 2 | ((len - done).min(4) as u8 - 1));
                }
            }
            _ => self.fits = false,
        }
    }

    /// None if the registers do not fit the sparse encoding.
    fn finish(mut self) -> Option<Vec<u8>> {
        self.write_last();
        (self.fits && self.value.len() <= MAX_SPARSE_BYTES).then_some(self.value)
    }
}

/// The registers, one to a byte. Each is below 64.
pub(crate) struct Registers {
    ranks: Vec<u8>,
    _charge: Charge,
}

impl Registers {
    pub(crate) fn new() -> Outcome<Self> {
        let mut charge = Charge::default();
        charge.add(REGISTERS)?;
        Ok(Self { ranks: vec![0; REGISTERS], _charge: charge })
    }

    /// Says whether the element raised its register.
    pub(crate) fn add(&mut self, element: &[u8]) -> bool {
        let Sample { register, rank } = Sample::of(element);
        let register = &mut self.ranks[register];
        let is_raised = rank > *register;
        *register = rank.max(*register);
        is_raised
    }

    /// Raises each register to that of `value`, which `header` was parsed from.
    pub(crate) fn merge(&mut self, header: Header, value: &[u8]) -> Outcome {
        if !header.is_dense() {
            return each_run(value, |registers, rank| {
                if rank > 0 {
                    self.ranks[registers].iter_mut().for_each(|own| *own = rank.max(*own));
                }
            });
        }
        // In groups, so that the comparisons are vectorized.
        let groups = value[HEADER_BYTES..].as_chunks::<3>().0.as_chunks::<16>().0;
        for (own, group) in self.ranks.as_chunks_mut::<64>().0.iter_mut().zip(groups) {
            let ranks: [[u8; 4]; 16] = std::array::from_fn(|at| unpack(group[at]));
            own.iter_mut()
                .zip(ranks.as_flattened())
                .for_each(|(own, rank)| *own = (*rank).max(*own));
        }
        Ok(())
    }

    /// The value that follows one with this `header`. Its count is stale. A dense value stays dense.
    pub(crate) fn encode(&self, header: Header, is_dense: bool) -> Vec<u8> {
        if !is_dense && !header.is_dense() {
            let mut sparse = SparseWriter::new(header, MAX_SPARSE_BYTES);
            for word in self.ranks.as_chunks::<8>().0 {
                match *word == NO_RANKS {
                    true => sparse.add(0, word.len()),
                    false => word.iter().for_each(|rank| sparse.add(*rank, 1)),
                }
            }
            if let Some(value) = sparse.finish() {
                return value;
            }
        }
        let mut value = header.after_change().to_vec();
        value[ENCODING_AT] = DENSE;
        value.resize(DENSE_BYTES, 0);
        let threes = value[HEADER_BYTES..].as_chunks_mut().0.iter_mut();
        threes.zip(self.ranks.as_chunks().0).for_each(|(three, four)| *three = pack(*four));
        value
    }

    pub(crate) fn estimate(&self) -> i64 {
        // With one histogram, each addition would wait for the last to the same rank.
        let (mut histograms, mut zeros) = ([[0_u32; 64]; 8], 0);
        for word in self.ranks.as_chunks::<8>().0 {
            if *word == NO_RANKS {
                zeros += word.len() as u32;
                continue;
            }
            histograms
                .iter_mut()
                .zip(word)
                .for_each(|(it, rank)| it[usize::from(rank & 0x3f)] += 1);
        }
        histograms[0][0] += zeros;
        estimate(std::array::from_fn(|rank| histograms.iter().map(|it| it[rank]).sum()))
    }
}

const NO_RANKS: [u8; 8] = [0; 8];

pub(crate) fn estimate_sparse(value: &[u8]) -> Outcome<i64> {
    let mut histogram = [0; 64];
    each_run(value, |registers, rank| histogram[usize::from(rank)] += registers.len() as u32)?;
    Ok(estimate(histogram))
}

/// The improved estimate of Otmar Ertl's "New cardinality estimation algorithms for HyperLogLog
/// sketches" (2017), which Redis uses too, from how many registers have each rank.
fn estimate(histogram: [u32; 64]) -> i64 {
    let (m, histogram) = (REGISTERS as f64, histogram.map(f64::from));
    let saturated = m * tau((m - histogram[RANK_BITS + 1]) / m);
    let ranked = histogram[1..=RANK_BITS].iter().rfold(saturated, |z, n| (z + n) * 0.5);
    let alpha = 0.5 * std::f64::consts::LOG2_E;
    (alpha * m * m / (ranked + m * sigma(histogram[0] / m))).round() as i64
}

/// Ertl's correction for the share `x` of registers that are zero.
fn sigma(mut x: f64) -> f64 {
    if x == 1.0 {
        return f64::INFINITY;
    }
    let mut weight = 0.5;
    sum_series(x, || {
        (x, weight) = (x * x, weight * 2.0);
        x * weight
    })
}

/// Ertl's correction for the share `x` of registers that are not saturated.
fn tau(mut x: f64) -> f64 {
    if x == 0.0 || x == 1.0 {
        return 0.0;
    }
    let mut weight = 1.0;
    let sum = sum_series(1.0 - x, || {
        (x, weight) = (x.sqrt(), weight * 0.5);
        -(1.0 - x).powi(2) * weight
    });
    sum / 3.0
}

/// Adds terms to `sum` until one makes no difference.
fn sum_series(mut sum: f64, mut term: impl FnMut() -> f64) -> f64 {
    loop {
        let next = sum + term();
        if next == sum {
            return sum;
        }
        sum = next;
    }
}

/// Austin Appleby's MurmurHash64A, with words read as little-endian.
fn murmur_hash_64a(bytes: &[u8], seed: u64) -> u64 {
    let multiply = |n: u64| n.wrapping_mul(0xc6a4_a793_5bd1_e995);
    let fold = |n: u64| n ^ n >> 47;
    let (words, tail) = bytes.as_chunks();
    let mut hash = words.iter().fold(seed ^ multiply(bytes.len() as u64), |hash, word| {
        multiply(hash ^ multiply(fold(multiply(u64::from_le_bytes(*word)))))
    });
    if !tail.is_empty() {
        hash = multiply(hash ^ tail.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)));
    }
    fold(multiply(fold(hash)))
}
