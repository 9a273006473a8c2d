//! A safe interface to Lua 5.1's C API. All of the crate's unsafe code is in this module.
//!
//! Lua raises errors with `longjmp`, which must never cross a Rust frame that has work left to do.
//! Three rules see to that:
//!
//! 1. [`Lua`] offers only raw table access, so no metamethod runs under Rust code. Calls into Lua are
//!    protected. Scripts cannot make userdata, so there are no finalizers.
//! 2. The allocator never fails while Rust code is running. It notes that the script is over its
//!    limit, and Rust code finds out at its next push.
//! 3. A Rust function returns its error. The [trampoline](native) raises it afterwards.

#![allow(unsafe_code)]

mod coroutine;
mod meter;
mod native;
mod stack;

use std::ffi::c_int;
use std::ptr::NonNull;

use abreast_view::Interrupted;
use mlua_sys as ffi;

use self::meter::Meter;
pub(crate) use self::native::Native;
pub(crate) use self::stack::{Lua, Value};
use crate::run::Run;

/// A place on the stack: from the bottom if positive, and from the top if negative.
pub(crate) type Index = c_int;
/// The table that only Rust code can reach.
pub(crate) const REGISTRY: Index = ffi::LUA_REGISTRYINDEX;
/// The table of global variables.
pub(crate) const GLOBALS: Index = ffi::LUA_GLOBALSINDEX;

/// Why a Rust function has no results.
#[derive(Debug)]
pub(crate) enum Error {
    /// Raises this text, after the caller's place in the script.
    Message(String),
    /// Raises Lua's usual complaint about this argument.
    Argument(Index, String),
    /// Raises the value on top of the stack.
    Raised,
    /// The run is over, and the script cannot catch that.
    Stopped,
}

pub(crate) type Result<T = ()> = std::result::Result<T, Error>;

pub(crate) fn fail<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::Message(message.into()))
}

pub(crate) fn bad_argument<T>(nth: Index, message: impl Into<String>) -> Result<T> {
    Err(Error::Argument(nth, message.into()))
}

/// One Lua state, with its heap.
pub(crate) struct Vm {
    state: *mut ffi::lua_State,
    /// It is owned, and Lua has a pointer to it too.
    meter: NonNull<Meter>,
}

impl Vm {
    /// A state with no libraries.
    pub(crate) fn new() -> Self {
        let meter = NonNull::from(Box::leak(Box::new(Meter::new())));
        // SAFETY: the meter outlives the state, and its allocator does not fail outside scripts.
        let state = unsafe { ffi::lua_newstate(meter::allocate, meter.as_ptr().cast()) };
        Self { state, meter }
    }

    fn meter(&self) -> &Meter {
        // SAFETY: it is freed only in `drop`, and is never borrowed mutably.
        unsafe { self.meter.as_ref() }
    }

    /// Lends the state to `work`, within the limits of the running request. The stack is empty before
    /// and after. If the run is stopped, that is the result, whatever `work` returns.
    pub(crate) fn enter<T>(
        &mut self,
        run: &mut Run<'_>,
        work: impl FnOnce(&mut Lua<'_>) -> T,
    ) -> std::result::Result<T, Interrupted> {
        self.meter().begin(self.state, std::ptr::from_mut(run).cast());
        // SAFETY: the state is idle, and the meter points to `run` until `end`.
        let result = work(&mut unsafe { Lua::new(self.state) });
        // SAFETY: emptying the stack runs no code.
        unsafe { ffi::lua_settop(self.state, 0) };
        self.meter().end().map(|()| result)
    }

    /// The size of the heap, garbage included.
    pub(crate) fn heap_bytes(&self) -> usize {
        self.meter().heap_bytes()
    }

    /// Whether the heap may have blocks so large that they make the hook run more often.
    pub(crate) fn has_large_blocks(&self) -> bool {
        self.meter().has_large_blocks()
    }

    /// Whether a stop has cut the growth of a large table short, so that it must not be used again.
    pub(crate) fn is_damaged(&self) -> bool {
        self.meter().is_damaged.get()
    }

    /// Frees all garbage.
    pub(crate) fn collect(&mut self) {
        // SAFETY: there are no finalizers, and the allocator does not fail outside scripts.
        unsafe { ffi::lua_gc(self.state, ffi::LUA_GCCOLLECT, 0) };
        self.meter().forget_large_blocks();
    }
}

impl Drop for Vm {
    fn drop(&mut self) {
        // SAFETY: nothing uses the state afterwards, and only the state used the meter.
        unsafe {
            ffi::lua_close(self.state);
            drop(Box::from_raw(self.meter.as_ptr()));
        }
    }
}
