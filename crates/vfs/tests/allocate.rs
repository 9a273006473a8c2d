//! XFS wants free room for the whole of a range that is allocated, even for the part that has room
//! already. So a file that is larger than the free space can only grow if that part is left out.

use std::os::unix::fs::MetadataExt;

use abreast_vfs::Open;

#[test]
fn only_what_is_added_to_a_file_is_allocated() {
    const MIB: u64 = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("reserve");
    let file = abreast_vfs::real().open(&path, Open::CreateNew).unwrap();
    // A hole shows, on any file system, whether the old part was asked for.
    file.set_len(8 * MIB).unwrap();
    for size in [9 * MIB, 9 * MIB, MIB] {
        file.allocate(size).unwrap();
        assert_eq!(file.size().unwrap(), 9 * MIB);
        assert_eq!(path.metadata().unwrap().blocks() * 512 / MIB, 1);
    }
}
