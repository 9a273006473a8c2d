//! Has RocksDB try a compaction again that found the disk full.
//!
//! Left alone, it notes the error and then starts no compaction until twice the size of its input is
//! free. That includes the one which would drop a flushed data set and write nothing. So a listener
//! takes the error back. RocksDB then deletes the partial output, and tries again a second later.

use std::ffi::{CStr, c_void};
use std::ptr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use librocksdb_sys as ffi;
use parking_lot::Mutex;
use rocksdb::{AsRawPtr, Options};

/// RocksDB's `BackgroundErrorReason::kCompaction`.
const COMPACTION: u32 = 1;
/// Longer than any pause before a compaction is tried again.
const RECENT: Duration = Duration::from_secs(5);

/// The C interface passes on a status only as text.
pub(super) fn is_no_space(message: &str) -> bool {
    message.contains("No space left on device") || message.contains("Disk quota exceeded")
}

/// When RocksDB's own work last found the disk full.
#[derive(Default)]
pub(super) struct NoSpace(Mutex<Option<Instant>>);

#[expect(unsafe_code, reason = "the bindings have no listeners")]
impl NoSpace {
    pub(super) fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < RECENT)
    }

    pub(super) fn listen(self: &Arc<Self>, options: &mut Options) {
        let state = Arc::into_raw(Arc::clone(self)).cast_mut().cast();
        // SAFETY: the options own the listener from here on, and the listener owns `state`, which
        // it passes to `release` once. No callback may be null.
        unsafe {
            let listener = ffi::rocksdb_eventlistener_create(
                state,
                Some(Self::release),
                Some(ignore_for_db),
                Some(ignore_for_db),
                Some(ignore_for_db),
                Some(ignore_for_db),
                Some(ignore),
                Some(ignore),
                Some(ignore_for_db),
                Some(Self::on_background_error),
                Some(ignore),
                Some(ignore),
            );
            ffi::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
        }
    }

    unsafe extern "C" fn release(state: *mut c_void) {
        // SAFETY: `state` came from `Arc::into_raw`, and is not used again.
        drop(unsafe { Arc::from_raw(state.cast::<Self>()) });
    }

    unsafe extern "C" fn on_background_error(
        state: *mut c_void,
        reason: u32,
        status: *mut ffi::rocksdb_status_ptr_t,
    ) {
        let mut message = ptr::null_mut();
        // SAFETY: `state` and `status` are alive during the call. The message is a C string that is
        // ours to free, or null.
        unsafe {
            ffi::rocksdb_status_ptr_get_error(status, &mut message);
            if !message.is_null() && is_no_space(&CStr::from_ptr(message).to_string_lossy()) {
                *(*state.cast::<Self>()).0.lock() = Some(Instant::now());
                if reason == COMPACTION {
                    ffi::rocksdb_reset_status(status);
                }
            }
            ffi::rocksdb_free(message.cast());
        }
    }
}

extern "C" fn ignore<T>(_: *mut c_void, _: *const T) {}

extern "C" fn ignore_for_db<T>(_: *mut c_void, _: *mut ffi::rocksdb_t, _: *const T) {}
