//! The checks that follow each batch on disk, and show where in it damage lies.
//!
//! A trailer is one check of the batch's header, and then one for each *piece* of its body. Only a
//! [join](super::joining) reads them. They are not part of the batch: each node computes its own as
//! it writes, so damage to a trailer costs no sound batch and never spreads.
//!
//! `journal/decisions/log-checks.md` has the measurements behind the sizes.
//!
//! A piece has 384 bytes, and a check is a CRC-64/NVME followed by a CRC-64/XZ. In the body's checks, the
//! first is xored with the piece's number, from 0, and the second with the body's checksum. Trailers add
//! 4.2% to a busy log.

use crc_fast::{CrcAlgorithm, checksum};

use crate::{Batch, BatchHeader};

/// The bytes of body that one check covers. Trailers add 4.2% to the log.
pub(super) const PIECE_SIZE: usize = 384;
pub(super) const CHECK_SIZE: usize = size_of::<u128>();
/// What the header's check is seeded with. Nothing is known of the batch until that has passed.
pub(super) const HEADER_SEED: u128 = 0;

/// Two 64-bit CRCs, whose polynomials share no factor, and so act as one of 128 bits. A join relies
/// on this being linear: what a change to `piece` does to it depends on nothing but that change.
pub(super) fn check(piece: &[u8], seed: u128) -> u128 {
    // The CRCs of a copy take under a third as long as those of a piece that is not aligned.
    #[repr(align(16))]
    struct Aligned([u8; PIECE_SIZE]);
    let mut aligned = Aligned([0; PIECE_SIZE]);
    aligned.0[..piece.len()].copy_from_slice(piece);
    let piece = &aligned.0[..piece.len()];
    let [low, high] = [CrcAlgorithm::Crc64Nvme, CrcAlgorithm::Crc64Xz];
    (u128::from(checksum(high, piece)) << 64 | u128::from(checksum(low, piece))) ^ seed
}

/// Ties a check to its batch and its place, so that a piece of an earlier use of the file fails it.
pub(super) fn seed(header: &BatchHeader, piece: usize) -> u128 {
    u128::from(header.body_checksum()) << 64 | piece as u128
}

/// The size of the trailer of a batch of `batch_size` bytes.
pub(super) const fn size(batch_size: usize) -> usize {
    CHECK_SIZE * (1 + (batch_size - BatchHeader::SIZE).div_ceil(PIECE_SIZE))
}

/// The trailer of `batch`.
pub(super) fn encode(batch: &Batch) -> Vec<u8> {
    let (header, body) = batch.bytes().split_at(BatchHeader::SIZE);
    let mut trailer = Vec::with_capacity(size(batch.bytes().len()));
    trailer.extend(check(header, HEADER_SEED).to_le_bytes());
    for (index, piece) in body.chunks(PIECE_SIZE).enumerate() {
        trailer.extend(check(piece, seed(batch.header(), index)).to_le_bytes());
    }
    trailer
}
