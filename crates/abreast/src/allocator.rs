//! The allocator, and a reserve of memory for it that is ready to be used.
//!
//! The system provides a page only when it is first touched. For a huge page that takes 200 µs on
//! real hardware, and we measured 5 to 60 ms in a virtual machine whose host does the same. A store
//! that grows by 100 MB a second touches fifty of them a second, mostly with a hot key locked, and
//! that was its slowest 1% of requests. So a thread of its own touches memory before it is needed.

use std::hint::black_box;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Huge pages and the reserve cost some hundreds of MiB, which a smaller node cannot afford.
const PLENTY: u64 = 2 << 30;
/// Half of the largest reserve: about a second's growth at full load.
const MAX_BLOCK: u64 = 128 << 20;
const PAGE: usize = 4 << 10;
const HUGE_PAGE: usize = 2 << 20;
/// One thread could not keep up with a slow host.
const TOUCHERS: usize = 4;
const POLL: Duration = Duration::from_millis(20);

/// Suits the allocator to a process that may use `memory` bytes. Call it before any thread starts.
pub(crate) fn tune(memory: u64) -> std::io::Result<()> {
    if memory < PLENTY {
        // A kernel that refuses has none to give.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        set_purge_delay(Some(Duration::from_millis(10)));
        return Ok(());
    }
    set_purge_delay(None);
    let block = (memory / 64).min(MAX_BLOCK) as usize;
    std::thread::Builder::new().name("reserve".into()).spawn(move || keep_reserve(block)).map(drop)
}

/// Sets how long freed memory is kept before it goes back to the system. With none it is for ever.
#[expect(unsafe_code, reason = "the allocator has no safe way to set its options")]
fn set_purge_delay(delay: Option<Duration>) {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;
    let delay_ms = delay.map_or(-1, |delay| delay.as_millis() as _);
    // SAFETY: it stores one integer, and no other thread exists to read it meanwhile.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, delay_ms) };
}

/// The allocator hands out the lowest free addresses first. So a large block lies where the next
/// allocations will, and a second one where those after them will. The second is touched while
/// the first is free for others to use. If that guess is wrong, it costs only time.
fn keep_reserve(block: usize) {
    touch(&mut Vec::with_capacity(block));
    let mut last_touched = 0;
    loop {
        let next = black_box(Vec::<u8>::with_capacity(block));
        let mut after_that = Vec::with_capacity(block);
        drop(next);
        if std::mem::replace(&mut last_touched, after_that.as_ptr() as usize) != last_touched {
            touch(&mut after_that);
        }
        drop(after_that);
        std::thread::sleep(POLL);
    }
}

fn touch(block: &mut Vec<u8>) {
    let huge_pages = parking_lot::Mutex::new(block.spare_capacity_mut().chunks_mut(HUGE_PAGE));
    let work = || {
        while let Some(huge_page) = { huge_pages.lock().next() } {
            huge_page.iter_mut().step_by(PAGE).for_each(|byte| _ = byte.write(0));
            black_box(huge_page);
        }
    };
    std::thread::scope(|scope| (0..TOUCHERS).for_each(|_| drop(scope.spawn(work))));
}
