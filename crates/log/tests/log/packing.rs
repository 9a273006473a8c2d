//! Packed batches hold the same records, wherever they have been.

use abreast_log::{
    Batch, BatchError, BatchHeader, Mark, Packer, Point, Position, RecordBuilder, Write, Writer,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

/// `count` records that follow `after`, with values of `size` bytes that are each at most `top`.
fn batch(after: Position, count: u64, size: usize, top: u8, rng: &mut StdRng) -> Batch {
    let mut records: Vec<_> = (0..count).map(|_| RecordBuilder::default()).collect();
    for record in &mut records {
        let value: Vec<u8> = (0..size).map(|_| rng.random_range(0..=top)).collect();
        record.push(Write::Object { key: b"k", field: b"", value: Some(&value) });
    }
    let end = Mark { position: after + count, ..Mark::default() };
    Batch::new(records.iter().map(RecordBuilder::record), end, Point::Checkpoint)
}

/// A plain batch with all that can be read from `batch`.
fn unpacked(batch: &Batch) -> Batch {
    let by_offset = batch.offsets().map(|offset| batch.record_at(offset).size());
    assert!(by_offset.eq(batch.records().map(|(_, record)| record.size())));
    Batch::new(batch.records().map(|(_, record)| record), batch.end(), batch.header().point)
}

#[test]
fn packed_batches_of_any_size_come_back_from_the_disk_with_their_records() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(0));
    let mut writer = Writer::open(dir.path(), 1 << 20).unwrap();
    let (mut packer, mut written) = (Packer::start(), Vec::<Batch>::new());
    for _ in 0..30 {
        let from = written.len();
        for _ in 0..rng.random_range(0..6) {
            let after = written.last().map_or(Position::ZERO, |last| last.end().position);
            let (count, scale) = (rng.random_range(1..5), rng.random_range(4..22));
            let (size, top) = (rng.random_range(0..1 << scale), 255 >> rng.random_range(0..8));
            written.push(batch(after, count, size, top, &mut rng));
        }
        writer.append(&packer.pack(written[from..].to_vec())).unwrap();
    }
    let (writer, mut after) = (Writer::open(dir.path(), 1 << 20).unwrap(), Position::ZERO);
    for plain in &written {
        let read = writer.log().read(after).unwrap().remove(0);
        assert!(unpacked(&read) == *plain, "after {after}");
        assert_eq!(read.header().batch_size(), plain.bytes().len());
        after = plain.end().position;
    }
    let plain_bytes: usize = written.iter().map(|batch| batch.bytes().len()).sum();
    assert!(writer.log().bytes_after(Position::ZERO) < plain_bytes as u64 * 9 / 10);
}

#[test]
fn only_what_is_large_and_gets_much_smaller_is_packed_and_only_once() {
    let (mut packer, mut rng) = (Packer::start(), StdRng::seed_from_u64(0));
    let kinds = [(2000, 0), (200_000, 255), (200_000, 200), (200_000, 15)];
    let plain = kinds.map(|(size, top)| batch(Position::ZERO, 1, size, top, &mut rng));
    let packed = packer.pack(plain.to_vec());
    assert!(packed[..3] == plain[..3]);
    assert!(packed[3].bytes().len() < 120_000);
    assert!(packer.pack(packed.clone()) == packed);
}

/// A packed batch whose header claims another size for its records, under a good checksum.
fn claiming(size: impl FnOnce(u32) -> u32) -> Result<Batch, BatchError> {
    let plain = batch(Position::ZERO, 1, 10_000, 1, &mut StdRng::seed_from_u64(0));
    let claim = size((plain.bytes().len() - BatchHeader::SIZE) as u32);
    let mut bytes = Packer::start().pack(vec![plain])[0].bytes().to_vec();
    bytes[16..20].copy_from_slice(&claim.to_le_bytes());
    let checksum = xxh3_64(&bytes[4..BatchHeader::SIZE]) as u32;
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    Batch::decode(bytes.into())
}

#[test]
fn a_batch_cannot_claim_a_size_that_no_batch_has() {
    assert_eq!(claiming(|size| size).unwrap().records().count(), 1);
    for size in [0, Batch::MAX_SIZE as u32, u32::MAX] {
        assert_eq!(claiming(|_| size), Err(BatchError::Header));
    }
}

#[test]
#[should_panic = "a checksummed batch is well formed"]
fn a_batch_cannot_unpack_to_more_than_it_claimed() {
    claiming(|size| size - 1).unwrap().records().count();
}
