//! Calls from Lua into Rust, and from Rust into Lua.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use mlua_sys as ffi;

use super::meter::{Meter, raise_stop};
use super::{Error, Index, Lua, Result, Value, bad_argument};

/// A function for scripts. It leaves its results on top of the stack, and returns their number.
pub(crate) type Native = fn(&mut Lua<'_>) -> Result<usize>;
/// Checks the arguments of one of Lua's own functions, before that runs. It may name an argument, which
/// is then replaced by the value on top of the stack.
pub(crate) type Guard = fn(&mut Lua<'_>) -> Result<Option<Index>>;

/// The compiler is given so many bytes between two looks at the clock.
const SOURCE_PIECE_BYTES: usize = 256;

/// What is left to do when no Rust value is alive any more.
#[derive(Clone, Copy)]
enum Exit<T> {
    Return(T),
    Raise,
    /// The complaint is on top of the stack.
    RaiseAbout(Index),
    Stop,
}

/// Runs `function` on the arguments of the C function that Lua has called.
///
/// # Safety
/// The caller must be that C function, and have nothing to drop.
#[inline]
unsafe fn run_in_rust<T: Copy>(
    state: *mut ffi::lua_State,
    function: fn(&mut Lua<'_>) -> Result<T>,
) -> T {
    // SAFETY: errors are raised only after the result has been dropped. An empty stack has room for
    // the messages.
    unsafe {
        let meter = Meter::of(state);
        meter.in_rust.set(true);
        let push = |text: &str| ffi::lua_pushlstring_(state, text.as_ptr().cast(), text.len());
        let exit = match function(&mut Lua::new(state)) {
            _ if meter.is_stopped() => Exit::Stop,
            Ok(result) => Exit::Return(result),
            Err(Error::Raised) => Exit::Raise,
            Err(Error::Message(text)) => {
                ffi::lua_settop(state, 0);
                ffi::luaL_where(state, 1);
                push(&text);
                ffi::lua_concat(state, 2);
                Exit::Raise
            }
            Err(Error::Argument(nth, text)) => {
                ffi::lua_settop(state, 0);
                push(&text);
                Exit::RaiseAbout(nth)
            }
            Err(Error::Stopped) => unreachable!("the meter knows of every stop"),
        };
        meter.in_rust.set(false);
        match exit {
            Exit::Return(result) => return result,
            Exit::Raise => ffi::lua_error(state),
            Exit::RaiseAbout(nth) => ffi::luaL_argerror(state, nth, ffi::lua_tostring(state, -1)),
            Exit::Stop => raise_stop(state),
        };
        unreachable!("an error does not return")
    }
}

unsafe extern "C-unwind" fn call_native(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: `push_native` made the closure, and scripts cannot reach its upvalues.
    unsafe {
        let function = ffi::lua_touserdata(state, ffi::lua_upvalueindex(1));
        let results = run_in_rust(state, std::mem::transmute::<*mut c_void, Native>(function));
        assert!(results <= ffi::lua_gettop(state) as usize);
        results as c_int
    }
}

unsafe extern "C-unwind" fn call_guarded(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: `guard` made the closure. The original has no upvalues, so it can run in this frame.
    unsafe {
        let (guard, arguments) =
            (ffi::lua_touserdata(state, ffi::lua_upvalueindex(1)), ffi::lua_gettop(state));
        match run_in_rust(state, std::mem::transmute::<*mut c_void, Guard>(guard)) {
            Some(nth) => {
                assert!((1..=ffi::lua_gettop(state)).contains(&nth));
                ffi::lua_copy(state, -1, nth);
                ffi::lua_settop(state, arguments.max(nth));
            }
            None => ffi::lua_settop(state, arguments),
        }
        ffi::lua_tocfunction(state, ffi::lua_upvalueindex(2)).map_or(0, |original| original(state))
    }
}

unsafe extern "C-unwind" fn read_source(
    state: *mut ffi::lua_State,
    rest: *mut c_void,
    len: *mut usize,
) -> *const c_char {
    // SAFETY: `compile` passes its source, and nothing is using the run.
    unsafe {
        let (rest, meter) = (&mut *rest.cast::<&[u8]>(), Meter::of(state));
        meter.look();
        let piece = if meter.is_stopped() { 0 } else { rest.len().min(SOURCE_PIECE_BYTES) };
        let start = rest.as_ptr();
        (*len, *rest) = (piece, &rest[piece..]);
        start.cast()
    }
}

/// As in Redis, it gives the text of a command's error, rather than the table that was raised.
fn pcall(lua: &mut Lua<'_>) -> Result<usize> {
    // They may fill the stack, so they are handed on and not copied. None has been borrowed.
    let count = std::mem::take(&mut lua.arguments);
    if count == 0 {
        return bad_argument(1, "value expected");
    }
    let succeeded = match lua.call(count - 1, None, None) {
        Ok(()) => true,
        Err(Error::Raised) => false,
        Err(error) => return Err(error),
    };
    let has_text = !succeeded && lua.value(1) == Value::Table && lua.push_error_text(1)?;
    lua.push_boolean(succeeded)?;
    // SAFETY: the place exists.
    unsafe { ffi::lua_insert(lua.state, 1 + Index::from(has_text)) };
    Ok((lua.top() - Index::from(has_text)) as usize)
}

impl Lua<'_> {
    /// If the table at `index` has a string as its `err`, pushes that.
    pub(crate) fn push_error_text(&mut self, index: Index) -> Result<bool> {
        let is_text = matches!(self.get_field(index, "err")?, Value::String(_));
        self.pop((!is_text).into());
        Ok(is_text)
    }

    pub(crate) fn push_native(&mut self, function: Native) -> Result {
        self.make_room()?;
        // SAFETY: there is room.
        unsafe {
            ffi::lua_pushlightuserdata(self.state, function as *mut c_void);
            ffi::lua_pushcclosure(self.state, call_native, 1);
        }
        Ok(())
    }

    /// Pushes a function that keeps the first two arguments, and a number that starts as 0.
    pub(crate) fn push_iterator(&mut self, function: Native) -> Result {
        self.make_room()?;
        // SAFETY: there is room.
        unsafe { ffi::lua_pushlightuserdata(self.state, function as *mut c_void) };
        self.push_copy(1)?;
        self.push_copy(2)?;
        self.push_number(0.0)?;
        // SAFETY: the upvalues are on the stack.
        unsafe { ffi::lua_pushcclosure(self.state, call_native, 4) };
        Ok(())
    }

    /// Has `guard` run before the function of Lua's that has this `name` in `table`.
    pub(crate) fn guard(&mut self, table: Index, name: &str, guard: Guard) -> Result {
        let table = self.absolute(table);
        self.make_room()?;
        // SAFETY: there is room.
        unsafe { ffi::lua_pushlightuserdata(self.state, guard as *mut c_void) };
        assert!(matches!(self.get_field(table, name)?, Value::Function { is_lua: false }));
        // SAFETY: the two upvalues are on the stack.
        unsafe {
            assert!(ffi::lua_getupvalue(self.state, -1, 1).is_null());
            ffi::lua_pushcclosure(self.state, call_guarded, 2);
        }
        self.set_field(table, name)
    }

    /// Adds Lua's base, coroutine, math, string and table libraries to the globals.
    pub(crate) fn open_libraries(&mut self) -> Result {
        for open in [ffi::luaopen_base, ffi::luaopen_math, ffi::luaopen_string, ffi::luaopen_table]
        {
            self.make_room()?;
            // SAFETY: there is room.
            unsafe { ffi::lua_pushcfunction(self.state, open) };
            self.call(0, Some(0), None)?;
        }
        self.push_native(pcall)?;
        self.set_field(super::GLOBALS, "pcall")?;
        // Lua makes these strings outside any protected call, so they must need no memory then.
        for message in ["C stack overflow", "error in error handling"] {
            self.push_boolean(true)?;
            self.set_field(super::REGISTRY, message)?;
        }
        Ok(())
    }

    /// Runs Lua's own code, whose allocations may fail. `work` returns Lua's status.
    #[inline]
    pub(super) fn run_in_lua(&mut self, work: impl FnOnce() -> c_int) -> Result {
        self.check()?;
        self.meter.in_rust.set(false);
        let status = work();
        self.meter.in_rust.set(true);
        self.check()?;
        if status == 0 { Ok(()) } else { Err(Error::Raised) }
    }

    /// Calls the function below the top `arguments`, and leaves so many `results`, or all of them.
    pub(crate) fn call(
        &mut self,
        arguments: Index,
        results: Option<u8>,
        handler: Option<Index>,
    ) -> Result {
        assert!(arguments >= 0 && self.top() - arguments > self.arguments);
        assert!(results.is_none_or(|results| results <= 1));
        let results = results.map_or(ffi::LUA_MULTRET, c_int::from);
        let (state, handler) = (self.state, handler.map_or(0, |it| self.absolute(it)));
        // SAFETY: the call is protected, and its results replace the function.
        self.run_in_lua(|| unsafe { ffi::lua_pcall(state, arguments, results, handler) })
    }

    /// Pushes the function that `source` is the text of, or raises the compiler's message.
    pub(crate) fn compile(&mut self, mut source: &[u8], name: &[u8]) -> Result {
        // Bytecode can break out of any sandbox. After a space, it is only a syntax error.
        if source.first() == Some(&ffi::LUA_SIGNATURE[0]) {
            source = b" \x1b";
        }
        let name = name[..name.len().min(1024)].split(|&byte| byte == 0).next().unwrap_or_default();
        let name = CString::new(name).expect("it has no zero byte");
        self.make_room()?;
        let (state, rest) = (self.state, (&raw mut source).cast());
        // SAFETY: there is room, and compiling is protected. The reader runs no Lua code.
        self.run_in_lua(|| unsafe { ffi::lua_load(state, read_source, rest, name.as_ptr()) })
    }

    /// The chunk's name and the line of each Lua function that is running, innermost first. It looks
    /// no further than a few calls.
    pub(crate) fn callers(&self) -> impl Iterator<Item = (String, i32)> {
        (1..8).filter_map(|level| {
            // SAFETY: the record is plain data, which Lua fills in with strings that it has anchored.
            unsafe {
                let mut frame = std::mem::zeroed::<ffi::lua_Debug>();
                let found = ffi::lua_getstack(self.state, level, &raw mut frame) != 0
                    && ffi::lua_getinfo(self.state, c"Sl".as_ptr(), &raw mut frame) != 0;
                (found && frame.currentline > 0).then(|| {
                    (CStr::from_ptr(frame.source).to_string_lossy().into(), frame.currentline)
                })
            }
        })
    }
}
