//! `coroutine.resume`. Lua's own cannot tell the meter of a switch, and to wrap it would halve the depth
//! to which coroutines nest.

use mlua_sys as ffi;

use super::{Error, Lua, Result, Value, bad_argument, fail};

unsafe extern "C" {
    /// Has `to` count its nested calls on from those of `from`.
    fn lua_setlevel(from: *mut ffi::lua_State, to: *mut ffi::lua_State);
}

impl Lua<'_> {
    /// Resumes the first argument with the others, and returns how many results there are.
    pub(crate) fn resume(&mut self) -> Result<usize> {
        if self.argument(1) != Value::Thread {
            return bad_argument(1, "coroutine expected");
        }
        // SAFETY: it is a thread, which stays alive as an argument.
        let (state, thread) = (self.state, unsafe { ffi::lua_tothread(self.state, 1) });
        if let Some(status) = self.status_unless_suspended(thread) {
            self.push_boolean(false)?;
            return self.push_string(format!("cannot resume {status} coroutine")).and(Ok(2));
        }
        // They may fill the stack, so they are handed on and not copied. None has been borrowed.
        let count = std::mem::replace(&mut self.arguments, 1) - 1;
        // Each switch starts the hook's count again.
        self.spend(usize::MAX)?;
        // SAFETY: the allocator does not fail, and the values move only if there is room.
        unsafe {
            if ffi::lua_checkstack(thread, count + ffi::LUA_MINSTACK) == 0 {
                return fail("too many arguments to resume");
            }
            ffi::lua_xmove(state, thread, count);
            lua_setlevel(state, thread);
        }
        self.meter.switch_to(thread);
        // SAFETY: it is suspended, and has its arguments. A resume is protected.
        let resumed = self.run_in_lua(|| match unsafe { ffi::lua_resume_(thread, count) } {
            ffi::LUA_YIELD => 0,
            status => status,
        });
        self.meter.switch_to(state);
        self.spend(usize::MAX)?;
        let results = match resumed {
            // SAFETY: the thread is alive.
            Ok(()) => unsafe { ffi::lua_gettop(thread) },
            Err(Error::Raised) => 1,
            Err(error) => return Err(error),
        };
        self.push_boolean(resumed.is_ok())?;
        // SAFETY: as on the way there.
        unsafe {
            if ffi::lua_checkstack(state, results) == 0 {
                return fail("too many results to resume");
            }
            ffi::lua_xmove(thread, state, results);
        }
        Ok(1 + results as usize)
    }

    /// As `coroutine.status` says it, for a `thread` that is on this stack.
    fn status_unless_suspended(&self, thread: *mut ffi::lua_State) -> Option<&'static str> {
        // SAFETY: the thread is alive, and the record is plain data.
        unsafe {
            let mut frame = std::mem::zeroed::<ffi::lua_Debug>();
            match ffi::lua_status(thread) {
                _ if thread == self.state => Some("running"),
                ffi::LUA_YIELD => None,
                0 if ffi::lua_getstack(thread, 0, &raw mut frame) > 0 => Some("normal"),
                0 if ffi::lua_gettop(thread) > 0 => None,
                _ => Some("dead"),
            }
        }
    }
}
