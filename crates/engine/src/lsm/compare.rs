//! Compares keys and fields, which are mostly too short to be worth a call.

use std::cmp::Ordering;

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("it is long enough"))
}

/// Compares keys. For those of the usual lengths it makes no call, and takes no branch on their bytes.
#[inline(always)]
pub fn are_equal(a: &[u8], b: &[u8]) -> bool {
    if a.len() != b.len() || !(8..=32).contains(&a.len()) {
        return a == b;
    }
    let places = [0, 8, 16, 24].map(|at: usize| at.min(a.len() - 8));
    places.into_iter().fold(0, |bits, at| bits | (word(a, at) ^ word(b, at))) == 0
}

/// How many bytes they start with alike, and how `a` sorts beside `b`.
#[inline(always)]
pub(super) fn compare(a: &[u8], b: &[u8]) -> (usize, Ordering) {
    let (most, mut shared) = (a.len().min(b.len()), 0);
    while shared + 8 <= most {
        let (own, other) = (word(a, shared), word(b, shared));
        if own != other {
            let same = (own ^ other).trailing_zeros() as usize / 8;
            return (shared + same, own.swap_bytes().cmp(&other.swap_bytes()));
        }
        shared += 8;
    }
    while shared < most && a[shared] == b[shared] {
        shared += 1;
    }
    (shared, a.get(shared).cmp(&b.get(shared)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_comparing_byte_by_byte() {
        let strings = (0..36).flat_map(|len| {
            (0..=len).map(move |odd| Vec::from_iter((0..len).map(|at| 127 + u8::from(at == odd))))
        });
        let strings = Vec::from_iter(strings);
        for (a, b) in strings.iter().flat_map(|a| strings.iter().map(move |b| (a, b))) {
            let shared = a.iter().zip(b).take_while(|(a, b)| a == b).count();
            assert_eq!((compare(a, b), are_equal(a, b)), ((shared, a.cmp(b)), a == b));
        }
    }
}
