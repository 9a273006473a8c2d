//! Makes one sound batch out of copies that are damaged in different places.
//!
//! The batch is joined a piece at a time, each by its check in the [`trailer`]. Usually some copy's
//! piece passes some copy's check. Otherwise the join is a path along the bytes in which the copies
//! differ, which at each of them either stays with one copy or *turns* to another. The check is
//! linear, so it gives 128 equations for those yes-or-no unknowns, and Gaussian elimination solves them.
//!
//! A wrong join would be a value that nobody wrote. So a solution must be the only one, 32 equations
//! are left over to confirm it, and the whole batch must then pass its own checksum. That checksum is
//! tried once for each set of copies, and never used to choose.
//!
//! Provided that no byte is wrong in every copy, this joins:
//!
//! - any number of sectors of garbage or zeros, including the batch's header and its checks;
//! - up to 96 separate bytes or bursts in each piece;
//! - garbage that switches between the copies at most twice in a piece, but for one piece in a million.
//!
//! A byte that is wrong in every copy is lost, unless each of its bits is right in some copy. If the checks
//! read as zeros in every copy, or 0.2 logged none, a join works only if the other damage is zeros too.
//! After a long hole, a batch with no intact header is found only if two copies still share the checksum of
//! its body or the check of its header.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::trailer::{self, CHECK_SIZE, HEADER_SEED, PIECE_SIZE};
use crate::{Batch, BatchHeader};

/// The most unknowns that one check is asked to decide.
const MAX_UNKNOWNS: usize = 96;
/// If a piece has more, so many choices of places to turn at are tried. That takes a few milliseconds,
/// and the first piece that fails ends the join.
const ATTEMPTS: u64 = 256;
/// The most unknowns in the length of a damaged header. Each doubles the places to look for its check.
const MAX_LENGTH_UNKNOWNS: usize = 8;

/// A piece, and then its check.
type Word = Vec<u8>;
/// What takes the first copy to another at one place: the offset, and the bits to flip there.
type Change = (usize, u8);

/// The copies begin where the batch does. They may be too long, or lack zeros at their end. Some may
/// be of something else, so each two are also tried by themselves.
pub(super) fn join(copies: &[&[u8]], is_wanted: impl Fn(&BatchHeader) -> bool) -> Option<Batch> {
    let pairs = (0..copies.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
    let pairs = pairs.map(|(one, other)| vec![copies[one], copies[other]]);
    let mut sets = pairs.chain((copies.len() > 2).then(|| copies.to_vec()));
    sets.find_map(|copies| {
        let mut bytes = join_header(&copies, &is_wanted)?;
        let header = BatchHeader::decode(&bytes).ok()?;
        let end = header.encoded_size();
        for (index, start) in (BatchHeader::SIZE..end).step_by(PIECE_SIZE).enumerate() {
            let (piece, check) =
                (start..end.min(start + PIECE_SIZE), end + CHECK_SIZE * (1 + index));
            bytes.extend(join_piece(&words(&copies, piece, check), trailer::seed(&header, index))?);
        }
        Batch::decode(bytes.into()).ok()
    })
}

/// Only the header says where the trailer is. So if no copy's is sound, the header's check is looked
/// for behind each length that the copies can make.
fn join_header(copies: &[&[u8]], is_wanted: impl Fn(&BatchHeader) -> bool) -> Option<Vec<u8>> {
    let is_sound = |bytes: &Vec<u8>| BatchHeader::decode(bytes).is_ok_and(|it| is_wanted(&it));
    let sound = copies.iter().map(|copy| read(copy, 0..BatchHeader::SIZE)).find(is_sound);
    sound.or_else(|| {
        let lengths: Vec<_> = copies.iter().map(|it| read(it, BatchHeader::BODY_LEN)).collect();
        let mut changes = bit_changes(&lengths);
        if changes.len() > MAX_LENGTH_UNKNOWNS {
            changes = byte_changes(&lengths);
            changes.truncate(MAX_LENGTH_UNKNOWNS);
        }
        (0..1 << changes.len()).find_map(|picks: u32| {
            let length = apply(&lengths[0], &changes, |index| picks >> index & 1 == 1);
            let check = BatchHeader::SIZE + u32::from_le_bytes(length.try_into().ok()?) as usize;
            join_piece(&words(copies, 0..BatchHeader::SIZE, check), HEADER_SEED).filter(is_sound)
        })
    })
}

/// The piece that passes its check, of which each copy has one of `words`.
fn join_piece(words: &[Word], seed: u128) -> Option<Vec<u8>> {
    let size = words[0].len() - CHECK_SIZE;
    let expected = |word: &[u8]| trailer::check(&word[..size], seed).to_le_bytes();
    let passes = |word: &&Word| {
        let check = expected(word);
        words.iter().any(|other| other[size..] == check)
    };
    // Bad sectors and unwritten ones read as zeros. So the copies laid over each other are right if
    // there is no other damage, and zeros in their check are no evidence: it may be lost in all.
    let mut overlay = words[0].clone();
    words.iter().for_each(|word| overlay.iter_mut().zip(word).for_each(|(all, one)| *all |= one));
    let is_unrefuted = |word: &Word| {
        let agrees = |(found, expected): (&u8, u8)| *found == 0 || *found == expected;
        word[size..] == [0; CHECK_SIZE] || word[size..].iter().zip(expected(word)).all(agrees)
    };
    let syndrome = |word: &[u8]| {
        let found = u128::from_le_bytes(word[size..].try_into().expect("a word ends in a check"));
        found ^ u128::from_le_bytes(expected(word))
    };
    let mut word = (Some(overlay).filter(is_unrefuted))
        .or_else(|| words.iter().find(passes).cloned())
        .or_else(|| find_path(&words[0], &byte_changes(words), syndrome))
        .or_else(|| {
            // A byte may be wrong in every copy, but not in the same bits.
            let bits = Some(bit_changes(words)).filter(|it| it.len() <= MAX_UNKNOWNS)?;
            find_path(&words[0], &bits, syndrome)
        })?;
    word.truncate(size);
    Some(word)
}

/// `word` with those of `changes` that make its `syndrome` zero.
///
/// Garbage makes hundreds of changes in a row, which are more unknowns than a check can decide. But a
/// path through them turns only where the garbage begins or ends. So each attempt allows turns at only
/// some places: a random choice, which every other time prefers those where a run of changes begins.
fn find_path(word: &[u8], changes: &[Change], syndrome: impl Fn(&[u8]) -> u128) -> Option<Word> {
    let (target, mut changed) = (syndrome(word), word.to_vec());
    // A turn toggles its change and all later ones.
    let mut effect_of_turn = vec![0; changes.len()];
    for (index, &(at, bits)) in changes.iter().enumerate().rev() {
        changed[at] ^= bits;
        effect_of_turn[index] = syndrome(&changed) ^ target;
    }
    // The check lies elsewhere on the disk, so its damage has nothing to do with the piece's.
    let begins_part = |index: usize| index == 0 || changes[index].0 == word.len() - CHECK_SIZE;
    let begins_run = |index: usize| changes[index].0.abs_diff(changes[index - 1].0) > 1;
    let attempts = if changes.len() <= MAX_UNKNOWNS { 1 } else { ATTEMPTS };
    (0..attempts).find_map(|attempt| {
        let mut places: Vec<_> = (0..changes.len()).collect();
        places.sort_by_cached_key(|&index| {
            let is_preferred = begins_part(index) || attempt % 2 == 0 && begins_run(index);
            (!is_preferred, xxh3_64_with_seed(&(index as u64).to_le_bytes(), attempt))
        });
        places.truncate(MAX_UNKNOWNS);
        let picks = solve(places.iter().map(|place| effect_of_turn[*place]), target)?;
        let turns = || places.iter().enumerate().filter(|(bit, _)| picks >> bit & 1 == 1);
        Some(apply(word, changes, |index| turns().filter(|it| *it.1 <= index).count() % 2 == 1))
    })
}

/// The set of `columns` whose XOR is `target`, as a bit for each, if there is exactly one such set.
fn solve(columns: impl Iterator<Item = u128>, target: u128) -> Option<u128> {
    // By its lowest bit: a sum of columns, and the set of them.
    let mut basis = [None; u128::BITS as usize];
    let reduce = |basis: &[Option<(u128, u128)>], (mut sum, mut set): (u128, u128)| {
        while let Some(Some((other_sum, other_set))) = basis.get(sum.trailing_zeros() as usize) {
            (sum, set) = (sum ^ other_sum, set ^ other_set);
        }
        (sum, set)
    };
    for (index, column) in columns.enumerate() {
        let (sum, set) = reduce(&basis, (column, 1 << index));
        // A sum of zero has no place: that set could be added to any solution.
        *basis.get_mut(sum.trailing_zeros() as usize)? = Some((sum, set));
    }
    let (rest, set) = reduce(&basis, (target, 0));
    (rest == 0).then_some(set)
}

/// Each byte in which a copy differs from all before it, one copy after another.
fn byte_changes(copies: &[Vec<u8>]) -> Vec<Change> {
    let changes_of = |(index, copy): (usize, &Vec<u8>)| {
        let is_new = |at: &usize| copies[..index].iter().all(|it| it[*at] != copy[*at]);
        (0..copy.len()).filter(is_new).map(|at| (at, copy[at] ^ copies[0][at])).collect::<Vec<_>>()
    };
    copies.iter().enumerate().skip(1).flat_map(changes_of).collect()
}

/// Each bit in which any two copies differ.
fn bit_changes(copies: &[Vec<u8>]) -> Vec<Change> {
    let bits = (0..copies[0].len()).flat_map(|at| (0..8).map(move |bit| (at, 1 << bit)));
    bits.filter(|&(at, bit)| copies.iter().any(|it| (it[at] ^ copies[0][at]) & bit != 0)).collect()
}

/// `bytes` with the changes whose index `is_picked`.
fn apply(bytes: &[u8], changes: &[Change], is_picked: impl Fn(usize) -> bool) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let picked = changes.iter().enumerate().filter(|(index, _)| is_picked(*index));
    picked.for_each(|(_, &(at, bits))| bytes[at] ^= bits);
    bytes
}

/// Each copy's `piece`, with the check that lies at `check`.
fn words(copies: &[&[u8]], piece: Range<usize>, check: usize) -> Vec<Word> {
    let word = |copy: &&[u8]| [read(copy, piece.clone()), read(copy, check..check + CHECK_SIZE)];
    copies.iter().map(|copy| word(copy).concat()).collect()
}

/// Zeros stand for what lies beyond the copy's end.
fn read(copy: &[u8], range: Range<usize>) -> Vec<u8> {
    let mut bytes = copy[range.start.min(copy.len())..range.end.min(copy.len())].to_vec();
    bytes.resize(range.len(), 0);
    bytes
}

#[cfg(test)]
mod tests;
