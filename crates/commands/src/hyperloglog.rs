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

use abreast_budget::Charge;

use crate::failure::{Failure, Outcome, error};

const INDEX_BITS: u32 = 14;
/// The bits of a hash that do not choose the register.
const RANK_BITS: usize = 50;
pub(crate) const REGISTERS: usize = 1 << INDEX_BITS;

const HEADER_BYTES: usize = 16;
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

    pub(crate) fn parse(value: &[u8]) -> Outcome<Self> {
        let header = *value.first_chunk().filter(|it| it.starts_with(b"HYLL")).ok_or(INVALID)?;
        match (header[ENCODING_AT], value.len()) {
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
        let hash = murmur_hash_64a(element, 0xadc8_3b19);
        let rank = (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() as u8 + 1;
        let register = &mut self.ranks[hash as usize % REGISTERS];
        let is_raised = rank > *register;
        *register = rank.max(*register);
        is_raised
    }

    /// Raises each register to that of `value`, which `header` was parsed from.
    pub(crate) fn merge(&mut self, header: Header, value: &[u8]) -> Outcome {
        let body = &value[HEADER_BYTES..];
        if !header.is_dense() {
            return self.merge_sparse(body).ok_or(CORRUPT);
        }
        let fours = self.ranks.as_chunks_mut::<4>().0;
        for (four, &[a, b, c]) in fours.iter_mut().zip(body.as_chunks().0) {
            let ranks = [a, a >> 6 | b << 2, b >> 4 | c << 4, c >> 2];
            *four = std::array::from_fn(|at| four[at].max(ranks[at] & 0x3f));
        }
        Ok(())
    }

    /// None unless the runs cover exactly all the registers.
    fn merge_sparse(&mut self, mut runs: &[u8]) -> Option<()> {
        let mut rest = &mut self.ranks[..];
        while let Some(&code) = runs.split_off_first() {
            let low = usize::from(code & 0x3f);
            let (rank, len) = match code >> 6 {
                0 => (0, low + 1),
                1 => (0, (low << 8 | usize::from(*runs.split_off_first()?)) + 1),
                _ => ((code >> 2 & 0x1f) + 1, (low & 3) + 1),
            };
            let run = rest.split_off_mut(..len)?;
            if rank > 0 {
                run.iter_mut().for_each(|register| *register = rank.max(*register));
            }
        }
        rest.is_empty().then_some(())
    }

    /// The value that follows one with this `header`. Its count is stale. A dense value stays dense.
    pub(crate) fn encode(&self, header: Header, is_dense: bool) -> Vec<u8> {
        let mut value = header.0.to_vec();
        value[HEADER_BYTES - 1] |= 0x80;
        if is_dense || header.is_dense() || !self.append_sparse(&mut value) {
            value[ENCODING_AT] = DENSE;
            value.resize(DENSE_BYTES, 0);
            let threes = value[HEADER_BYTES..].as_chunks_mut().0;
            for (three, &[a, b, c, d]) in threes.iter_mut().zip(self.ranks.as_chunks().0) {
                *three = [a | b << 6, b >> 2 | c << 4, c >> 4 | d << 2];
            }
        }
        value
    }

    /// Says whether the registers fit the sparse encoding.
    fn append_sparse(&self, value: &mut Vec<u8>) -> bool {
        for run in self.ranks.chunk_by(|a, b| a == b) {
            match (run[0], run.len() - 1) {
                (0, more @ ..64) => value.push(more as u8),
                (0, more) => value.extend((0x4000 | more as u16).to_be_bytes()),
                (rank @ ..=32, _) => {
                    let code = |part: &[u8]| 0x80 | (rank - 1) << 2 | (part.len() as u8 - 1);
                    value.extend(run.chunks(4).map(code));
                }
                _ => return false,
            }
            if value.len() > MAX_SPARSE_BYTES {
                return false;
            }
        }
        true
    }

    /// The improved estimate of Otmar Ertl's "New cardinality estimation algorithms for HyperLogLog
    /// sketches" (2017), which Redis uses too.
    pub(crate) fn estimate(&self) -> i64 {
        let mut histogram = [0_u32; 64];
        for run in self.ranks.chunk_by(|a, b| a == b) {
            histogram[usize::from(run[0])] += run.len() as u32;
        }
        let (m, histogram) = (REGISTERS as f64, histogram.map(f64::from));
        let saturated = m * tau((m - histogram[RANK_BITS + 1]) / m);
        let ranked = histogram[1..=RANK_BITS].iter().rfold(saturated, |z, n| (z + n) * 0.5);
        let alpha = 0.5 * std::f64::consts::LOG2_E;
        (alpha * m * m / (ranked + m * sigma(histogram[0] / m))).round() as i64
    }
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
