//! The stack of one call from Lua, or of one run.

use abreast_view::Interrupted;
use mlua_sys as ffi;

use super::meter::Meter;
use super::{Error, Index, Result, bad_argument, fail};
use crate::run::Run;

/// What going through a table counts as, besides its entries.
const WORK_A_TRAVERSAL: usize = 1024;

/// What lies at a place on the stack.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Value<'a> {
    /// An argument that was not given.
    Missing,
    Nil,
    Boolean(bool),
    Number(f64),
    String(&'a [u8]),
    Table,
    Function {
        is_lua: bool,
    },
    Thread,
    /// `cjson.null`, which is the only userdata.
    Null,
}

impl Value<'_> {
    /// As Lua's messages have it.
    pub(crate) fn type_name(self) -> &'static str {
        match self {
            Self::Missing => "no value",
            Self::Nil => "nil",
            Self::Boolean(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Table => "table",
            Self::Function { .. } => "function",
            Self::Thread => "thread",
            Self::Null => "userdata",
        }
    }

    pub(crate) fn is_nil(self) -> bool {
        matches!(self, Self::Missing | Self::Nil)
    }

    pub(crate) fn is_true(self) -> bool {
        !self.is_nil() && self != Self::Boolean(false)
    }
}

/// A stack. Its arguments stay in place for `'a`, and so do their strings.
pub(crate) struct Lua<'a> {
    pub(super) state: *mut ffi::lua_State,
    pub(super) meter: &'a Meter,
    pub(super) arguments: Index,
}

impl<'a> Lua<'a> {
    /// # Safety
    /// `state` must be the running coroutine of a [`Vm`](super::Vm) that has been entered, and nothing
    /// else may use it or the run while this does.
    #[inline]
    pub(super) unsafe fn new(state: *mut ffi::lua_State) -> Self {
        // SAFETY: as the caller has promised.
        unsafe { Self { state, meter: Meter::of(state), arguments: ffi::lua_gettop(state) } }
    }

    #[inline]
    pub(crate) fn run(&mut self) -> &mut Run<'a> {
        // SAFETY: others use it only while a method that has borrowed `self` waits for them.
        unsafe { &mut *self.meter.run.get().cast() }
    }

    /// Fails if the run has been stopped.
    #[inline]
    pub(crate) fn check(&self) -> Result {
        if self.meter.is_stopped() { Err(Error::Stopped) } else { Ok(()) }
    }

    /// Stops the run.
    pub(crate) fn stop(&self, why: impl Into<Interrupted>) -> Error {
        self.meter.stop(why.into());
        Error::Stopped
    }

    /// Counts some work, in bytes or in steps of like cost, and fails if the time is up.
    #[inline]
    pub(crate) fn spend(&mut self, work: usize) -> Result {
        if self.meter.add_work(work) {
            // SAFETY: `self` is borrowed, so the run is not.
            unsafe { self.meter.look() };
        }
        self.check()
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.meter.heap_bytes()
    }

    /// Notes that the script can reach a string of this size, which may not be new.
    pub(crate) fn note_string(&self, bytes: usize) {
        self.meter.note_block(bytes);
    }

    #[inline]
    pub(crate) fn argument_count(&self) -> Index {
        self.arguments
    }

    #[inline]
    pub(crate) fn top(&self) -> Index {
        // SAFETY: the state is valid.
        unsafe { ffi::lua_gettop(self.state) }
    }

    /// The same place, in a form that pushes do not change.
    #[inline]
    pub(crate) fn absolute(&self, index: Index) -> Index {
        if index <= ffi::LUA_REGISTRYINDEX || index > 0 {
            return index;
        }
        let absolute = self.top() + 1 + index;
        assert!(index < 0 && absolute > 0);
        absolute
    }

    /// # Safety
    /// The value must stay on the stack for `'v`.
    #[inline]
    unsafe fn read<'v>(&self, index: Index) -> Value<'v> {
        let (state, index) = (self.state, self.absolute(index));
        // SAFETY: Lua takes an index above the top for no value.
        unsafe {
            match ffi::lua_type(state, index) {
                ffi::LUA_TNONE => Value::Missing,
                ffi::LUA_TNIL => Value::Nil,
                ffi::LUA_TBOOLEAN => Value::Boolean(ffi::lua_toboolean(state, index) != 0),
                ffi::LUA_TNUMBER => Value::Number(ffi::lua_tonumber(state, index)),
                ffi::LUA_TSTRING => {
                    let mut len = 0;
                    let start = ffi::lua_tolstring(state, index, &raw mut len);
                    Value::String(std::slice::from_raw_parts(start.cast(), len))
                }
                ffi::LUA_TTABLE => Value::Table,
                ffi::LUA_TFUNCTION => {
                    Value::Function { is_lua: ffi::lua_iscfunction(state, index) == 0 }
                }
                ffi::LUA_TTHREAD => Value::Thread,
                _ => Value::Null,
            }
        }
    }

    #[inline]
    pub(crate) fn value(&self, index: Index) -> Value<'_> {
        // SAFETY: nothing is popped while `self` is borrowed.
        unsafe { self.read(index) }
    }

    /// Counts from 1.
    #[inline]
    pub(crate) fn argument(&self, nth: Index) -> Value<'a> {
        // SAFETY: arguments are never popped.
        if (1..=self.arguments).contains(&nth) { unsafe { self.read(nth) } } else { Value::Missing }
    }

    /// What the running function keeps, which must be an [iterator](Self::push_iterator).
    pub(crate) fn kept(&self) -> [Value<'a>; 3] {
        // SAFETY: the function is running, and only its number is ever replaced.
        [2, 3, 4].map(|nth| unsafe { self.read(ffi::lua_upvalueindex(nth)) })
    }

    /// Replaces the number that it keeps.
    pub(crate) fn keep(&mut self, number: f64) -> Result {
        assert!(matches!(self.value(ffi::lua_upvalueindex(4)), Value::Number(_)));
        self.push_number(number)?;
        // SAFETY: the upvalue exists.
        unsafe { ffi::lua_replace(self.state, ffi::lua_upvalueindex(4)) };
        Ok(())
    }

    /// Turns a number at `index` into its text, as Lua does where it needs a string.
    pub(crate) fn coerce_to_string(&mut self, index: Index) {
        // SAFETY: this changes only a number, and the allocator does not fail.
        unsafe { ffi::lua_tolstring(self.state, self.absolute(index), std::ptr::null_mut()) };
    }

    pub(crate) fn wrong_type<T>(&self, nth: Index, expected: &str) -> Result<T> {
        bad_argument(nth, format!("{expected} expected, got {}", self.argument(nth).type_name()))
    }

    /// An argument that must be a string, or a number.
    pub(crate) fn string_argument(&mut self, nth: Index) -> Result<&'a [u8]> {
        match self.argument(nth) {
            Value::String(bytes) => Ok(bytes),
            Value::Number(_) => {
                self.coerce_to_string(nth);
                self.string_argument(nth)
            }
            _ => self.wrong_type(nth, "string"),
        }
    }

    /// The value at `index`, if it is a number or the text of one.
    pub(crate) fn number(&mut self, index: Index) -> Result<Option<f64>> {
        let len = match self.value(index) {
            Value::Number(number) => return Ok(Some(number)),
            Value::String(text) => text.len(),
            _ => return Ok(None),
        };
        self.spend(len)?;
        // SAFETY: the value exists, and neither call changes it.
        Ok(unsafe {
            (ffi::lua_isnumber(self.state, index) != 0)
                .then(|| ffi::lua_tonumber(self.state, index))
        })
    }

    /// An argument that must be a number, or the text of one.
    pub(crate) fn number_argument(&mut self, nth: Index) -> Result<f64> {
        let number = if nth <= self.arguments { self.number(nth)? } else { None };
        number.map_or_else(|| self.wrong_type(nth, "number"), Ok)
    }

    /// The whole part of a number, or `default` if there is no such argument.
    pub(crate) fn integer_argument_or(&mut self, nth: Index, default: i64) -> Result<i64> {
        if self.argument(nth).is_nil() {
            Ok(default)
        } else {
            Ok(self.number_argument(nth)? as i64)
        }
    }

    /// Makes room for a value, and for what the methods here need besides.
    #[inline]
    pub(super) fn make_room(&mut self) -> Result {
        self.check()?;
        // Every call has this much, even one with as many arguments as a stack may otherwise have.
        if self.top() + 2 <= self.arguments + ffi::LUA_MINSTACK {
            return Ok(());
        }
        // SAFETY: the allocator does not fail.
        if unsafe { ffi::lua_checkstack(self.state, 2) } == 0 {
            fail("stack overflow")
        } else {
            Ok(())
        }
    }

    /// # Panics
    /// If `value` is one that only Lua can make.
    #[inline]
    pub(crate) fn push(&mut self, value: Value<'_>) -> Result {
        self.make_room()?;
        let state = self.state;
        // SAFETY: there is room, and the allocator does not fail.
        unsafe {
            match value {
                Value::Missing | Value::Nil => ffi::lua_pushnil(state),
                Value::Boolean(value) => ffi::lua_pushboolean(state, value.into()),
                Value::Number(value) => ffi::lua_pushnumber(state, value),
                Value::String(bytes) => {
                    abreast_budget::admit(bytes.len()).map_err(|why| self.stop(why))?;
                    self.note_string(bytes.len());
                    // An empty slice has no real address.
                    let start = if bytes.is_empty() { c"".as_ptr() } else { bytes.as_ptr().cast() };
                    ffi::lua_pushlstring_(state, start, bytes.len());
                    return self.spend(bytes.len() / 4);
                }
                Value::Null => ffi::lua_pushlightuserdata(state, std::ptr::null_mut()),
                Value::Table => ffi::lua_newtable(state),
                Value::Function { .. } | Value::Thread => unreachable!("it cannot be made here"),
            }
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn push_boolean(&mut self, value: bool) -> Result {
        self.push(Value::Boolean(value))
    }

    #[inline]
    pub(crate) fn push_number(&mut self, value: f64) -> Result {
        self.push(Value::Number(value))
    }

    #[inline]
    pub(crate) fn push_string(&mut self, bytes: impl AsRef<[u8]>) -> Result {
        self.push(Value::String(bytes.as_ref()))
    }

    /// Pushes the string that is `parts` laid end to end.
    pub(crate) fn push_joined(&mut self, parts: [&[u8]; 2]) -> Result {
        abreast_budget::admit(2 * (parts[0].len() + parts[1].len()))
            .map_err(|why| self.stop(why))?;
        self.push_string(parts.concat())
    }

    /// Pushes an empty table with room for `len` elements, and returns its place.
    #[inline]
    pub(crate) fn push_table(&mut self, len: usize) -> Result<Index> {
        self.make_room()?;
        // SAFETY: there is room, the size is modest, and the allocator does not fail.
        unsafe { ffi::lua_createtable(self.state, len.min(1 << 16) as Index, 0) };
        Ok(self.top())
    }

    #[inline]
    pub(crate) fn push_copy(&mut self, index: Index) -> Result {
        self.make_room()?;
        // SAFETY: there is room. An index above the top gives nil.
        unsafe { ffi::lua_pushvalue(self.state, self.absolute(index)) };
        Ok(())
    }

    /// Moves the top value down to `index`, which is above the arguments.
    pub(crate) fn insert(&mut self, index: Index) {
        assert!((self.arguments + 1..=self.top()).contains(&index));
        // SAFETY: the place exists, and no argument moves.
        unsafe { ffi::lua_insert(self.state, index) };
    }

    /// Pops all that lies above `top`.
    #[inline]
    pub(crate) fn truncate(&mut self, top: Index) {
        assert!((self.arguments..=self.top()).contains(&top));
        // SAFETY: the stack only shrinks.
        unsafe { ffi::lua_settop(self.state, top) };
    }

    #[inline]
    pub(crate) fn pop(&mut self, count: Index) {
        self.truncate(self.top() - count);
    }

    /// Checks that a table lies at `index`, and that `operands` values may be popped.
    #[inline]
    fn table(&self, index: Index, operands: Index) -> Index {
        let index = self.absolute(index);
        // SAFETY: Lua takes an index above the top for no value.
        assert!(unsafe { ffi::lua_type(self.state, index) } == ffi::LUA_TTABLE);
        assert!(self.top() - operands >= self.arguments);
        index
    }

    pub(crate) fn has_metatable(&self, index: Index) -> bool {
        // SAFETY: Lua keeps a few slots spare, and what is pushed is popped at once.
        unsafe {
            let has_one = ffi::lua_getmetatable(self.state, self.absolute(index)) != 0;
            ffi::lua_pop(self.state, has_one.into());
            has_one
        }
    }

    /// Lua's `#`.
    pub(crate) fn len(&self, table: Index) -> usize {
        // SAFETY: it is a table.
        unsafe { ffi::lua_objlen(self.state, self.table(table, 0)) }
    }

    /// Replaces the key on top of the stack with its value in `table`, and returns that.
    #[inline]
    pub(crate) fn get(&mut self, table: Index) -> Value<'_> {
        // SAFETY: it is a table.
        unsafe { ffi::lua_rawget_(self.state, self.table(table, 1)) };
        self.value(-1)
    }

    /// Pushes a field, and returns it.
    #[inline]
    pub(crate) fn get_field(&mut self, table: Index, name: impl AsRef<[u8]>) -> Result<Value<'_>> {
        let table = self.absolute(table);
        self.push_string(name)?;
        Ok(self.get(table))
    }

    /// Pushes an element, and returns it.
    #[inline]
    pub(crate) fn get_element(&mut self, table: Index, nth: usize) -> Result<Value<'_>> {
        self.make_room()?;
        // SAFETY: it is a table, and there is room.
        unsafe { ffi::lua_rawgeti_(self.state, self.table(table, 0), nth as Index) };
        Ok(self.value(-1))
    }

    /// Pops a value and the key below it into `table`.
    pub(crate) fn set(&mut self, table: Index) -> Result {
        let table = self.table(table, 2);
        let refuse = |lua: &mut Self, text| lua.push_string(text).and(Err(Error::Raised));
        match self.value(-2) {
            Value::Nil => return refuse(self, "table index is nil"),
            Value::Number(key) if key.is_nan() => return refuse(self, "table index is NaN"),
            // SAFETY: it is a table, the key is valid, and the allocator does not fail.
            _ => unsafe { ffi::lua_rawset(self.state, table) },
        }
        // Keys may be chosen to collide.
        self.spend(16)
    }

    /// Pops a value into a field.
    pub(crate) fn set_field(&mut self, table: Index, name: impl AsRef<[u8]>) -> Result {
        let table = self.table(table, 1);
        self.push_string(name)?;
        // SAFETY: neither of the two is an argument.
        unsafe { ffi::lua_insert(self.state, -2) };
        self.set(table)
    }

    /// Pops a value into an element.
    #[inline]
    pub(crate) fn set_element(&mut self, table: Index, nth: usize) -> Result {
        // SAFETY: it is a table, and the allocator does not fail.
        unsafe { ffi::lua_rawseti_(self.state, self.table(table, 1), nth as Index) };
        self.spend(4)
    }

    /// Shows `visit` each key of `table` at -2, with its value at -1. It must leave those two as they
    /// are, and the table too.
    pub(crate) fn for_each(
        &mut self,
        table: Index,
        mut visit: impl FnMut(&mut Self) -> Result,
    ) -> Result {
        let table = self.table(table, 0);
        self.push(Value::Nil)?;
        let key = self.top();
        // SAFETY: it is a table, the key is nil or the last that Lua gave, and there is room.
        while unsafe { ffi::lua_next(self.state, table) } != 0 {
            visit(self)?;
            self.truncate(key);
            self.spend(16)?;
        }
        // A table may have many empty slots.
        self.spend(WORK_A_TRAVERSAL)
    }

    /// Pops a table, and makes it the metatable of the value at `index`.
    pub(crate) fn set_metatable(&mut self, index: Index) {
        let (index, metatable) = (self.absolute(index), self.table(-1, 1));
        assert!((index > 0 && index < metatable) || index == super::GLOBALS);
        // SAFETY: both exist.
        unsafe { ffi::lua_setmetatable(self.state, index) };
    }

    /// Pops a table, and makes it the globals of code that is compiled from now on.
    pub(crate) fn set_globals(&mut self) {
        self.table(-1, 1);
        // SAFETY: it is a table.
        unsafe { ffi::lua_replace(self.state, super::GLOBALS) };
    }
}
