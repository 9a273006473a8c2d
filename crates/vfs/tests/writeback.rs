//! Linux tells each open file of a failed writeback only once. So a wait for writeback can use up the
//! error, and the next sync then succeeds though bytes are lost.
//!
//! No disk here fails on demand, so this program replaces two calls of the C library with a model of
//! that rule. An open file's offset, which the real files never use, says whether it has been told.

#![expect(unsafe_code, reason = "it replaces functions of the C library")]

use std::ffi::{c_int, c_uint};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_vfs::{BLOCK, Open};

static HAS_WAITED: AtomicBool = AtomicBool::new(false);

/// Fails the first time for each open file.
fn report_the_error(file: c_int) -> c_int {
    // SAFETY: the call touches no memory, and the thread's `errno` is always there.
    unsafe {
        *libc::__errno_location() = libc::EIO;
        if libc::lseek(file, 1, libc::SEEK_CUR) == 1 { -1 } else { 0 }
    }
}

#[unsafe(no_mangle)]
extern "C" fn sync_file_range(file: c_int, _offset: i64, _len: i64, flags: c_uint) -> c_int {
    if flags & (libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER) == 0 {
        return 0;
    }
    HAS_WAITED.store(true, Relaxed);
    report_the_error(file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    report_the_error(file)
}

#[test]
fn a_wait_for_writeback_leaves_its_error_to_the_next_sync() {
    let dir = tempfile::tempdir().unwrap();
    let file = abreast_vfs::real().open(&dir.path().join("pool"), Open::CreateNew).unwrap();
    file.write_all_at(&[1; BLOCK], 0).unwrap();
    file.write_back(std::slice::from_ref(&(0..BLOCK as u64)));
    assert!(HAS_WAITED.load(Relaxed));
    assert_eq!(file.sync().unwrap_err().raw_os_error(), Some(libc::EIO));
}
