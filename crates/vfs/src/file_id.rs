//! Tells a file from a copy of it.
//!
//! No tool can give a copy the original's birth time, and a reboot, a remount, a rename or a
//! `chown` leaves it alone. The device number, the path and the other times have neither property.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

/// The magic number of btrfs. It may reset birth times when it recovers from a crash, but it does not
/// give a deleted file's inode number to the next.
const BTRFS: u32 = 0x9123_683e;

/// What a file keeps for life, and a file-level copy does not inherit. A block-level copy does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId {
    /// Nanoseconds since 1970 or, if the file has no birth time, its inode's generation.
    born: u64,
    /// A second opinion, where crash recovery is known to reset birth times.
    inode: Option<u64>,
}

impl FileId {
    /// None if there is no such file, or its file system keeps neither birth times nor generations.
    pub(crate) fn of(path: &Path) -> Option<Self> {
        let metadata = fs::metadata(path).ok()?;
        let age = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born = age.filter(|age| !age.is_zero()).map(|age| age.as_nanos() as u64);
        let kind = rustix::fs::statfs(path).ok()?.f_type as u32;
        let inode = (kind == BTRFS).then(|| metadata.ino());
        Some(Self { born: born.or_else(|| generation(path))?, inode })
    }

    /// Whether this cannot be taken for the file that had the id `original`.
    pub fn is_copy_of(self, original: Self) -> bool {
        self.born != original.born && (original.inode.is_none() || self.inode != original.inode)
    }
}

/// A number that is drawn anew whenever an inode is given to another file.
#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn generation(path: &Path) -> Option<u64> {
    let (file, mut generation) = (fs::File::open(path).ok()?, 0_u64);
    // SAFETY: the file is open, and the call writes at most a C `long`.
    let status = unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &mut generation) };
    (status == 0 && generation != 0).then_some(generation)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn neither_a_new_inode_number_nor_a_reset_birth_time_makes_a_copy() {
        let id = |born, inode| FileId { born, inode };
        assert!(!id(1, Some(8)).is_copy_of(id(1, Some(7))));
        assert!(!id(2, Some(7)).is_copy_of(id(1, Some(7))));
        assert!(!id(1, Some(7)).is_copy_of(id(1, None)));
        assert!(id(2, Some(8)).is_copy_of(id(1, Some(7))));
        assert!(id(2, None).is_copy_of(id(1, None)));
    }

    #[test]
    fn a_file_keeps_its_id_when_it_is_moved_or_changed_and_a_copy_has_another() {
        let dir = tempfile::tempdir().unwrap();
        let [first, moved, copy] = ["first", "moved", "copy"].map(|name| dir.path().join(name));
        fs::write(&first, "a").unwrap();
        let id = FileId::of(&first).expect("the temporary folder has birth times");
        // Birth times are as coarse as the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::rename(&first, &moved).unwrap();
        fs::write(&moved, "b").unwrap();
        fs::set_permissions(&moved, fs::Permissions::from_mode(0o600)).unwrap();
        assert_eq!((FileId::of(&moved), FileId::of(&first)), (Some(id), None));
        assert!(Command::new("cp").arg("-a").args([&moved, &copy]).status().unwrap().success());
        assert!(FileId::of(&copy).unwrap().is_copy_of(id));
    }
}
