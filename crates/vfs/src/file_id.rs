//! Tells a file from a copy of it.
//!
//! No tool can give a copy the original's birth time, and a reboot, a remount, a rename or a
//! `chown` leaves it alone. The device number, the path and the other times have neither property.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

/// The magic numbers of ext4 and XFS. Both reuse inode numbers at once, and both journal the whole
/// inode, so its birth time survives a power cut.
const RELIABLE_BIRTH_TIMES: [u32; 2] = [0xef53, 0x5846_5342];

/// What a file keeps for life, and a file-level copy does not inherit. A block-level copy does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId {
    /// Nanoseconds since 1970.
    born: u64,
    /// A second opinion, since crash recovery may reset birth times. None where that is known not
    /// to happen.
    inode: Option<u64>,
}

impl FileId {
    /// None if there is no such file, or its file system keeps no birth times.
    pub(crate) fn of(path: &Path) -> Option<Self> {
        let metadata = fs::metadata(path).ok()?;
        let born = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64;
        let kind = rustix::fs::statfs(path).ok()?.f_type as u32;
        let inode = (!RELIABLE_BIRTH_TIMES.contains(&kind)).then(|| metadata.ino());
        (born > 0).then_some(Self { born, inode })
    }

    /// Whether this is certainly not the file that had the id `original`.
    pub fn is_copy_of(self, original: Self) -> bool {
        self.born != original.born && (original.inode.is_none() || self.inode != original.inode)
    }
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
