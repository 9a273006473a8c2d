//! The allocator, and a reserve of memory for it that is ready to be used.
//!
//! The system provides a page only when it is first touched. In a virtual machine a huge page took
//! 200 µs if the host had the memory ready, and 5 to 60 ms if the host had to find it too. A store
//! that grows by 100 MB a second touches fifty of them a second, mostly with a hot key locked, and
//! that was its slowest 1% of requests. So a thread of its own touches memory before it is needed.
//!
//! Two more settings can be made only at build time, and are in `.cargo/config.toml`.

use std::collections::HashSet;
use std::ffi::c_long;
use std::hint::black_box;
use std::time::Duration;

use libmimalloc_sys::mi_option_t;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Huge pages and the reserve cost about 200 MiB, which a smaller node cannot afford.
const PLENTY: u64 = 1 << 30;
/// The largest reserve: two seconds' growth at full load.
const MAX_RESERVE: u64 = 256 << 20;
/// Just under the 32 MiB in which the allocator gives its address space out.
const BLOCK: usize = 31 << 20;
const PAGE: usize = 4 << 10;
const HUGE_PAGE: usize = 2 << 20;
/// One thread could not keep up with a slow host. But several take cores from clients' threads, so
/// there is only one for each block that the reserve is short of.
const MAX_TOUCHERS: usize = 4;
const POLL: Duration = Duration::from_millis(10);

/// `mi_option_purge_delay`: how long freed memory is kept before it goes back to the system.
const PURGE_DELAY_MS: mi_option_t = 15;
/// A century. With purging turned off, the allocator would not note what [`purge`] may give back.
const UNTIL_ASKED: c_long = 100 * 365 * 24 * 3600 * 1000;
/// `mi_option_page_reclaim_on_free`: whether a thread that frees an object takes over its page.
const PAGE_RECLAIM_ON_FREE: mi_option_t = 35;
const NEVER: c_long = -1;

/// Suits the allocator to a process that may use `memory` bytes. Call it before any thread starts.
pub(crate) fn tune(memory: u64) -> std::io::Result<()> {
    // Otherwise the evictor collects half-empty pages, whose room no other thread can use.
    set_option(PAGE_RECLAIM_ON_FREE, NEVER);
    if memory < PLENTY {
        // A kernel that refuses has none to give.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        set_option(PURGE_DELAY_MS, 10);
        return Ok(());
    }
    set_option(PURGE_DELAY_MS, UNTIL_ASKED);
    let blocks = (memory / 32).min(MAX_RESERVE) as usize / BLOCK;
    std::thread::Builder::new().name("reserve".into()).spawn(move || keep_reserve(blocks)).map(drop)
}

#[expect(unsafe_code, reason = "the allocator has no safe way to set its options")]
fn set_option(option: mi_option_t, value: c_long) {
    // SAFETY: it stores one integer, and no other thread exists to read it meanwhile.
    unsafe { libmimalloc_sys::mi_option_set(option, value) };
}

/// Gives all the allocator's free pages back to the system.
#[expect(unsafe_code, reason = "the allocator has no safe way to ask for that")]
pub(crate) fn purge() {
    // SAFETY: it has no preconditions, and other threads may allocate meanwhile.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// The allocator uses addresses that it has used before in preference to new ones. So these blocks
/// lie where the next allocations will, and once they are touched and freed, those find their
/// memory ready. If that guess is wrong, it costs only time.
fn keep_reserve(blocks: usize) {
    let mut touched = HashSet::new();
    loop {
        let mut new: Vec<Vec<u8>> = (0..blocks).map(|_| Vec::with_capacity(BLOCK)).collect();
        new.retain(|block| touched.insert(block.as_ptr().addr()));
        let touchers = new.len().min(MAX_TOUCHERS);
        // Each is freed as soon as it is ready.
        new.into_iter().for_each(|block| touch(block, touchers));
        std::thread::sleep(POLL);
    }
}

fn touch(mut block: Vec<u8>, touchers: usize) {
    let huge_pages = parking_lot::Mutex::new(block.spare_capacity_mut().chunks_mut(HUGE_PAGE));
    let work = || {
        while let Some(huge_page) = { huge_pages.lock().next() } {
            huge_page.iter_mut().step_by(PAGE).for_each(|byte| _ = byte.write(0));
            black_box(huge_page);
        }
    };
    std::thread::scope(|scope| (0..touchers).for_each(|_| drop(scope.spawn(work))));
}
