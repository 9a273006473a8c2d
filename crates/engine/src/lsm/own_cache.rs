//! A prototype for one race: a cache of the pool's pages in our own memory, filled by direct reads.
//! `X_CACHE_MIB` turns it on. It is direct-mapped, so it holds all of a pool that is no larger.
//! See journal/decisions/block-cache.md.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use abreast_view::prefetch::{Intent, prefetch};
use crossbeam_channel::Sender;
use parking_lot::{Mutex, MutexGuard};

const PAGE: usize = 4096;
const THREADS: usize = 32;
const O_DIRECT: i32 = 0o40000;

struct Slot {
    number: u64,
    bytes: [u8; PAGE],
}

#[repr(align(4096))]
struct Aligned([u8; 2 * PAGE]);

pub(super) struct OwnCache {
    slots: Vec<Mutex<Slot>>,
    direct: File,
    wanted: Sender<(u64, u64)>,
}

/// Each page's number, and the part of it that some bytes cover.
fn pages(offset: u64, len: usize) -> impl Iterator<Item = (u64, std::ops::Range<usize>)> {
    let (page, end) = (PAGE as u64, offset + len as u64);
    (offset / page..end.div_ceil(page)).map(move |number| {
        let start = number * page;
        (number, offset.saturating_sub(start) as usize..(end - start).min(page) as usize)
    })
}

impl OwnCache {
    pub(super) fn open(path: &Path) -> Option<&'static Self> {
        let mib: u64 = std::env::var("X_CACHE_MIB").ok()?.parse().ok()?;
        let file = File::open(path).ok()?;
        let direct = File::options().read(true).custom_flags(O_DIRECT).open(path).ok()?;
        let load = |number| {
            let mut bytes = [0; PAGE];
            let read = file.read_exact_at(&mut bytes, number * PAGE as u64);
            Mutex::new(Slot { number: read.map_or(u64::MAX, |()| number), bytes })
        };
        let (wanted, queue) = crossbeam_channel::unbounded();
        let slots = (0..mib << 8).map(load).collect();
        let cache = &*Box::leak(Box::new(Self { slots, direct, wanted }));
        for queue in std::iter::repeat_n(queue, THREADS) {
            let serve = move || queue.iter().for_each(|pages| drop(cache.load(pages)));
            std::thread::Builder::new().name("read".into()).spawn(serve).ok()?;
        }
        Some(cache)
    }

    fn slot(&self, number: u64) -> &Mutex<Slot> {
        &self.slots[number as usize % self.slots.len()]
    }

    /// Reads a page, and the next with it unless that is beyond the `last`.
    fn load(&self, (number, last): (u64, u64)) -> MutexGuard<'_, Slot> {
        let mut slot = self.slot(number).lock();
        if slot.number != number {
            let next = (number < last).then(|| self.slot(number + 1).try_lock()).flatten();
            let Aligned(buffer) = &mut Aligned([0; 2 * PAGE]);
            let wanted = &mut buffer[..PAGE << usize::from(next.is_some())];
            self.direct.read_exact_at(wanted, number * PAGE as u64).expect("the disk works");
            slot.number = number;
            slot.bytes.copy_from_slice(&buffer[..PAGE]);
            if let Some(mut next) = next {
                next.number = number + 1;
                next.bytes.copy_from_slice(&buffer[PAGE..]);
            }
        }
        slot
    }

    pub(super) fn prefetch(&self, offset: u64, len: usize) {
        for (number, part) in pages(offset, len.min(PAGE)) {
            Intent::Write.prefetch_line(self.slot(number));
            let bytes = self.slot(number).data_ptr().cast::<u8>();
            let start = std::mem::offset_of!(Slot, bytes) + part.start;
            Intent::Read.prefetch_line(bytes.wrapping_add(std::mem::offset_of!(Slot, number)));
            Intent::Read.prefetch_bytes(bytes.wrapping_add(start), part.len());
        }
        prefetch(self);
    }

    pub(super) fn read(&self, mut buffer: &mut [u8], offset: u64, waits: bool) -> bool {
        let last = (offset + buffer.len() as u64 - 1) / PAGE as u64;
        for (number, part) in pages(offset, buffer.len()) {
            let slot = match self.slot(number).try_lock().filter(|slot| slot.number == number) {
                Some(slot) => slot,
                None if waits => self.load((number, last)),
                None => return self.wanted.send((number, last)).is_err(),
            };
            let piece = buffer.split_off_mut(..part.len()).expect("the parts add up");
            piece.copy_from_slice(&slot.bytes[part]);
        }
        true
    }

    pub(super) fn write(&self, bytes: &[u8], offset: u64) {
        for (number, bytes) in (offset / PAGE as u64..).zip(bytes.as_chunks().0) {
            *self.slot(number).lock() = Slot { number, bytes: *bytes };
        }
    }
}
