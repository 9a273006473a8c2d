//! How a run's bytes get to the disk: through the page cache, or past it.
//!
//! Bytes that the [run cache](crate::lsm::cache) has kept are never read from the page cache, and a direct
//! write takes a third of the CPU time. But a file system lets only one direct write at a time give
//! a file new blocks, and so few would not keep a distant disk busy.

use std::ops::Range;

use abreast_vfs::{BLOCK, File};

use super::Pool;
use crate::Result;

impl Pool {
    /// Returns once the disk has taken `bytes`, which fill these `places`. Unless they `are_kept`
    /// in memory, they stay in the page cache.
    pub(super) fn write(&self, bytes: &[u8], places: &[Range<u64>], are_kept: bool) -> Result<()> {
        let (file, size) = (&*self.opened().file, bytes.len() as u64);
        let direct = self.opened().direct.as_deref();
        if let Some(direct) = direct.filter(|_| are_kept && self.writeback.is_disk_near()) {
            // The times of each step are compared with those of nodes that write the other way.
            let mut room = Vec::new();
            let bytes = self.writes.time(|| copy_aligned(bytes, &mut room));
            // A file system without direct I/O still has them to write back.
            let write = || self.scatter(direct, bytes, places).map(|()| direct.write_back(places));
            self.writeback.run(size, || self.write_backs.time(write))?;
        } else {
            // Bytes that waited for their turn in the page cache would all go with another thread's sync.
            self.writeback.run(size, || {
                let written = self.writes.time(|| self.scatter(file, bytes, places));
                written.map(|()| self.write_backs.time(|| file.write_back(places)))
            })?;
        }
        if are_kept {
            places.iter().for_each(|it| file.forget(it.start, it.end - it.start));
        }
        Ok(())
    }

    fn scatter(&self, file: &dyn File, mut bytes: &[u8], places: &[Range<u64>]) -> Result<()> {
        for Range { start, end } in places {
            let piece = bytes.split_off(..(end - start) as usize).expect("they fill the places");
            self.change(|_| file.write_all_at(piece, *start))?;
        }
        Ok(())
    }
}

/// Copies `bytes` into the empty `room`, at an address that suits direct I/O.
fn copy_aligned<'a>(bytes: &[u8], room: &'a mut Vec<u8>) -> &'a [u8] {
    room.reserve_exact(bytes.len() + BLOCK);
    let skip = room.as_ptr().align_offset(BLOCK);
    room.resize(skip, 0);
    room.extend_from_slice(bytes);
    &room[skip..]
}
