//! The allocator and the hook, which keep a script within its request's memory and CPU time.
//!
//! A stop is final: from then on every allocation fails and the hook runs before every instruction. So
//! a script that catches the error with `pcall`, or in a coroutine, cannot take another step. The error
//! is raised as a failed allocation, for which Lua calls no `xpcall` handler. A handler that was
//! called from the hook would run with the hook off.

use std::alloc::{Layout, dealloc, handle_alloc_error, realloc};
use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::time::Instant;

use abreast_budget::Charge;
use abreast_view::Interrupted;
use mlua_sys as ffi;

use crate::POLL_INTERVAL;
use crate::run::Run;

/// Below this no table can reach Lua's own limit on its size, which would raise an error under Rust code.
const MAX_HEAP_BYTES: usize = 1 << 30;
/// The most instructions between two calls of the hook.
const LONGEST_INTERVAL: usize = 500;
/// One instruction may read a whole block, as in comparing two strings. So the interval shrinks as the
/// largest block grows, to keep to about this many bytes between two looks at the clock.
const BYTES_AN_INTERVAL: usize = 32 << 20;
/// Rust code looks at the clock after this much work, counted in bytes or in steps of like cost.
const WORK_A_LOOK: usize = 4096;
/// What an allocation counts as, besides a part of its size.
const WORK_AN_ALLOCATION: usize = 16;
/// Moving a table's entry may walk a chain of all the others.
const WORK_A_MOVE: usize = 64;
const ALIGNMENT: usize = 8;

/// What the allocator, the hook and Rust functions share.
pub(super) struct Meter {
    /// Whether Rust code is running, rather than Lua's.
    pub(super) in_rust: Cell<bool>,
    /// The running coroutine, or null between runs.
    thread: Cell<*mut ffi::lua_State>,
    /// The current [`Run`].
    pub(super) run: Cell<*mut c_void>,
    stop: Cell<Option<Interrupted>>,
    heap: Cell<usize>,
    /// The heap may grow to this size before the request is charged more.
    covered: Cell<usize>,
    charge: RefCell<Charge>,
    interval: Cell<usize>,
    work: Cell<usize>,
    next_poll: Cell<Option<Instant>>,
    /// A stop has made some table lose entries.
    pub(super) is_damaged: Cell<bool>,
}

impl Meter {
    pub(super) fn new() -> Self {
        Self {
            in_rust: Cell::new(true),
            thread: Cell::new(null_mut()),
            run: Cell::new(null_mut()),
            stop: Cell::new(None),
            heap: Cell::new(0),
            covered: Cell::new(usize::MAX),
            charge: RefCell::default(),
            interval: Cell::new(LONGEST_INTERVAL),
            work: Cell::new(0),
            next_poll: Cell::new(None),
            is_damaged: Cell::new(false),
        }
    }

    /// # Safety
    /// `state` must belong to a [`Vm`](super::Vm) that outlives the result.
    pub(super) unsafe fn of<'a>(state: *mut ffi::lua_State) -> &'a Self {
        let mut meter = null_mut();
        // SAFETY: the allocator's argument is the meter.
        unsafe {
            ffi::lua_getallocf(state, &raw mut meter);
            &*meter.cast()
        }
    }

    pub(super) fn begin(&self, state: *mut ffi::lua_State, run: *mut c_void) {
        self.run.set(run);
        self.covered.set(self.heap.get());
        self.work.set(0);
        self.next_poll.set(None);
        self.switch_to(state);
    }

    pub(super) fn end(&self) -> Result<(), Interrupted> {
        self.thread.set(null_mut());
        self.covered.set(usize::MAX);
        drop(self.charge.take());
        self.stop.take().map_or(Ok(()), Err)
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.heap.get()
    }

    pub(super) fn has_large_blocks(&self) -> bool {
        self.interval.get() < LONGEST_INTERVAL
    }

    pub(super) fn forget_large_blocks(&self) {
        self.interval.set(LONGEST_INTERVAL);
    }

    /// Notes which coroutine runs from now on, since each has a hook of its own.
    pub(super) fn switch_to(&self, thread: *mut ffi::lua_State) {
        self.thread.set(thread);
        self.set_hook();
    }

    fn set_hook(&self) {
        let interval = if self.is_stopped() { 1 } else { self.interval.get() as c_int };
        if !self.thread.get().is_null() {
            // SAFETY: the running coroutine is alive, and Lua allows this call at any moment.
            unsafe {
                ffi::lua_sethook(self.thread.get(), Some(hook), ffi::LUA_MASKCOUNT, interval)
            };
        }
    }

    /// Notes that the script can reach a string or a table of this size.
    #[inline]
    pub(super) fn note_block(&self, bytes: usize) {
        if bytes.saturating_mul(self.interval.get()) > BYTES_AN_INTERVAL && self.interval.get() > 1
        {
            self.interval.set((BYTES_AN_INTERVAL / bytes).max(1));
            self.set_hook();
        }
    }

    #[inline]
    pub(super) fn is_stopped(&self) -> bool {
        self.stop.get().is_some()
    }

    /// Ends the run, unless it has ended already.
    #[cold]
    pub(super) fn stop(&self, why: Interrupted) {
        self.stop.set(self.stop.get().or(Some(why)));
        self.set_hook();
    }

    /// Counts some work, and says whether a look at the clock is due.
    #[inline]
    pub(super) fn add_work(&self, work: usize) -> bool {
        self.work.set(self.work.get().saturating_add(work));
        self.work.get() >= WORK_A_LOOK
    }

    fn check_time(&self) {
        self.work.set(0);
        if let Err(why) = abreast_budget::long_step() {
            self.stop(why.into());
        }
    }

    /// Checks the time, and now and then asks the run whether it is to go on.
    ///
    /// # Safety
    /// There must be a run, and nothing may be using it.
    pub(super) unsafe fn look(&self) {
        self.check_time();
        let now = Instant::now();
        if self.next_poll.get().is_none_or(|due| now >= due)
            && self.next_poll.replace(Some(now + POLL_INTERVAL)).is_some()
            // SAFETY: as the caller has promised.
            && let Err(why) = unsafe { &mut *self.run.get().cast::<Run<'_>>() }.poll()
        {
            self.stop(why);
        }
    }

    /// Says whether a block may grow by `more` bytes, to `size`.
    #[inline]
    fn allows(&self, more: usize, size: usize) -> bool {
        if self.thread.get().is_null() {
            return true;
        }
        self.note_block(size);
        if self.add_work(WORK_AN_ALLOCATION + size / 16) {
            self.check_time();
        }
        let heap = self.heap.get().saturating_add(more);
        if heap > self.covered.get() {
            let wanted = if heap > MAX_HEAP_BYTES { usize::MAX } else { heap - self.covered.get() };
            let mut charge = self.charge.borrow_mut();
            match abreast_budget::admit(wanted) {
                Ok(()) if heap <= MAX_HEAP_BYTES && charge.add(wanted).is_ok() => {
                    self.covered.set(heap)
                }
                _ => self.stop(Interrupted::OverBudget),
            }
        }
        !self.is_stopped() || self.in_rust.get()
    }
}

/// Lua's `lua_Alloc`. Shrinking a block never fails.
pub(super) unsafe extern "C" fn allocate(
    meter: *mut c_void,
    block: *mut c_void,
    old: usize,
    new: usize,
) -> *mut c_void {
    // SAFETY: Lua passes the meter that it was given, and each block with the size that it has. Sizes
    // are at most twice the largest heap, or else refused.
    unsafe {
        let meter = &*meter.cast::<Meter>();
        if new > old && !meter.allows(new - old, new) {
            return null_mut();
        }
        meter.heap.set(meter.heap.get() - old + new);
        let layout = |size| Layout::from_size_align_unchecked(size, ALIGNMENT);
        let moved = match (old, new) {
            (0, 0) => return null_mut(),
            (_, 0) => {
                dealloc(block.cast(), layout(old));
                return null_mut();
            }
            (0, _) => std::alloc::alloc(layout(new)),
            _ => realloc(block.cast(), layout(old), new),
        };
        if moved.is_null() {
            handle_alloc_error(layout(new));
        }
        moved.cast()
    }
}

unsafe extern "C-unwind" fn hook(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    // SAFETY: Lua code runs only within a run, and while Rust code waits for it in a protected call.
    unsafe {
        let meter = Meter::of(state);
        meter.look();
        if meter.is_stopped() {
            raise_stop(state);
        }
    }
}

/// One instruction can move all the entries of a table, in time that grows with the square of their
/// number if they collide. So `resize.h` has Lua ask this before each move, and drop the entry on a no.
#[unsafe(no_mangle)]
unsafe extern "C" fn abreast_may_move_entry(state: *mut ffi::lua_State) -> bool {
    // SAFETY: every state belongs to a `Vm`.
    let meter = unsafe { Meter::of(state) };
    if !meter.thread.get().is_null() && meter.add_work(WORK_A_MOVE) {
        // SAFETY: as in the hook, unless Rust code is running.
        if meter.in_rust.get() { meter.check_time() } else { unsafe { meter.look() } }
    }
    meter.is_damaged.set(meter.is_damaged.get() || meter.is_stopped());
    !meter.is_stopped()
}

/// # Safety
/// The run must be stopped, and the Rust frames up to Lua's must have nothing to drop.
pub(super) unsafe fn raise_stop(state: *mut ffi::lua_State) -> ! {
    // SAFETY: as the caller has promised.
    unsafe { ffi::lua_newuserdata(state, 0) };
    unreachable!("a stopped script is refused all memory")
}
