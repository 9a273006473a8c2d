//! The global variables that scripts see.
//!
//! One state serves every user, so no script may change anything that a later one can reach. Scripts
//! therefore never hold a shared table, only an empty *proxy* whose metatable reads from it and
//! refuses writes. The functions that ignore metatables are guarded, and those that reach a function's
//! environment, files or finalizers are left out.

use abreast_view::Interrupted;

use crate::libs;
use crate::run::Run;
use crate::vm::{GLOBALS, Index, Lua, Native, REGISTRY, Result, Value, Vm, fail};
use crate::{library, quoted};

const REMOVED: [&str; 6] = ["dofile", "getfenv", "loadfile", "newproxy", "print", "setfenv"];
const READ_ONLY: &str = "Attempt to modify a readonly table";
const PRELUDE: &str = "=prelude";

/// Which set of global variables is in force.
#[derive(Clone, Copy)]
pub(crate) enum Globals {
    Script = 1,
    /// The same without `KEYS` and `ARGV`.
    Function,
    /// The little that a library has while it registers its functions.
    Library,
}

/// The other elements of the registry.
#[derive(Clone, Copy)]
pub(crate) enum Slot {
    /// The metatable of the proxy for the globals.
    GlobalsMetatable = Globals::Library as isize + 1,
    /// Has every proxy as a key.
    Proxies,
    ErrorHandler,
    /// Makes a comparison for `table.sort`.
    Comparison,
    /// Indexes a table as Lua code does.
    Index,
}

/// Pushes what the registry has in `slot`, and returns its place.
pub(crate) fn push_slot(lua: &mut Lua<'_>, slot: Slot) -> Result<Index> {
    lua.get_element(REGISTRY, slot as usize)?;
    Ok(lua.top())
}

/// Makes a state.
pub(crate) fn build(run: &mut Run<'_>) -> std::result::Result<Vm, Interrupted> {
    let mut vm = Vm::new();
    vm.enter(run, fill)?.expect("only a limit stops the building of a sandbox");
    Ok(vm)
}

fn fill(lua: &mut Lua<'_>) -> Result {
    lua.open_libraries()?;
    lua.push_table(0)?;
    lua.set_element(REGISTRY, Slot::Proxies as usize)?;
    lua.push_native(handle_error)?;
    lua.set_element(REGISTRY, Slot::ErrorHandler as usize)?;
    for name in REMOVED {
        lua.push(Value::Nil)?;
        lua.set_field(GLOBALS, name)?;
    }
    libs::open(lua)?;
    lua.compile(include_bytes!("prelude.lua"), PRELUDE.as_bytes())?;
    lua.call(0, None, None)?;
    lua.set_element(REGISTRY, Slot::Index as usize)?;
    lua.set_element(REGISTRY, Slot::Comparison as usize)?;
    protect_strings(lua)?;

    let full = lua.push_table(0)?;
    lua.for_each(GLOBALS, |lua| {
        let value = lua.top();
        lua.push_copy(value - 1)?;
        match lua.value(value) {
            Value::Table => push_proxy(lua, value)?,
            _ => lua.push_copy(value)?,
        }
        lua.set(full)
    })?;
    let (proxy, metatable) = (lua.push_table(0)?, push_metatable(lua, full)?);
    lua.push_copy(metatable)?;
    lua.set_element(REGISTRY, Slot::GlobalsMetatable as usize)?;
    make_proxy(lua, proxy)?;
    lua.push_copy(proxy)?;
    lua.set_field(full, "_G")?;
    lua.push_copy(proxy)?;
    lua.set_globals();

    for globals in [Globals::Script, Globals::Function] {
        let copy = push_strict_table(lua)?;
        lua.for_each(full, |lua| {
            lua.push_copy(-2)?;
            lua.push_copy(-2)?;
            lua.set(copy)
        })?;
        lua.set_element(REGISTRY, globals as usize)?;
    }
    let (globals, redis) = (push_strict_table(lua)?, push_strict_table(lua)?);
    libs::redis::add_basics(lua, redis)?;
    libs::add(lua, redis, &[("register_function", library::register_function as Native)])?;
    for name in ["redis", "server"] {
        push_proxy(lua, redis)?;
        lua.set_field(globals, name)?;
    }
    lua.truncate(globals);
    lua.set_element(REGISTRY, Globals::Library as usize)
}

/// Gives strings a metatable that scripts cannot get hold of.
fn protect_strings(lua: &mut Lua<'_>) -> Result {
    lua.get_field(GLOBALS, "string")?;
    let (library, shown) = (lua.top(), lua.push_table(0)?);
    push_proxy(lua, library)?;
    lua.set_field(shown, "__index")?;
    lua.push_string("")?;
    let metatable = lua.push_table(0)?;
    lua.push_copy(library)?;
    lua.set_field(metatable, "__index")?;
    push_proxy(lua, shown)?;
    lua.set_field(metatable, "__metatable")?;
    lua.set_metatable(-2);
    lua.truncate(library - 1);
    Ok(())
}

/// Pushes a table in which reading a missing field is an error.
fn push_strict_table(lua: &mut Lua<'_>) -> Result<Index> {
    let (table, metatable) = (lua.push_table(0)?, lua.push_table(0)?);
    lua.push_native(|lua| {
        let name = quoted(lua.string_argument(2)?);
        fail(format!("Script attempted to access nonexistent global variable '{name}'"))
    })?;
    lua.set_field(metatable, "__index")?;
    lua.set_metatable(table);
    Ok(table)
}

/// Pushes the metatable of a proxy for `table`.
fn push_metatable(lua: &mut Lua<'_>, table: Index) -> Result<Index> {
    let metatable = lua.push_table(0)?;
    lua.push_copy(table)?;
    lua.set_field(metatable, "__index")?;
    lua.push_native(|_| fail(READ_ONLY))?;
    lua.set_field(metatable, "__newindex")?;
    // What `getmetatable` returns is the proxy itself, so that is read-only too.
    lua.push_copy(metatable - 1)?;
    lua.set_field(metatable, "__metatable")?;
    Ok(metatable)
}

/// Pops a metatable, which makes the empty table at `proxy` a proxy.
fn make_proxy(lua: &mut Lua<'_>, proxy: Index) -> Result {
    lua.set_metatable(proxy);
    let proxies = push_slot(lua, Slot::Proxies)?;
    lua.push_copy(proxy)?;
    lua.push_boolean(true)?;
    lua.set(proxies)?;
    lua.pop(1);
    Ok(())
}

fn push_proxy(lua: &mut Lua<'_>, table: Index) -> Result {
    let proxy = lua.push_table(0)?;
    push_metatable(lua, table)?;
    make_proxy(lua, proxy)
}

/// Fails if the first argument is a proxy.
pub(crate) fn check_writable(lua: &mut Lua<'_>) -> Result {
    if !lua.has_metatable(1) {
        return Ok(());
    }
    let proxies = push_slot(lua, Slot::Proxies)?;
    lua.push_copy(1)?;
    let is_proxy = lua.get(proxies).is_true();
    lua.truncate(proxies - 1);
    if is_proxy { fail(READ_ONLY) } else { Ok(()) }
}

/// Puts a set of globals in force. Pushes the table that has them, and returns its place.
pub(crate) fn select(lua: &mut Lua<'_>, globals: Globals) -> Result<Index> {
    lua.get_element(REGISTRY, globals as usize)?;
    let (table, metatable) = (lua.top(), push_slot(lua, Slot::GlobalsMetatable)?);
    lua.push_copy(table)?;
    lua.set_field(metatable, "__index")?;
    lua.pop(1);
    Ok(table)
}

/// Pushes the handler that turns an error into its text, and notes where it was raised.
pub(crate) fn push_error_handler(lua: &mut Lua<'_>) -> Result<Index> {
    push_slot(lua, Slot::ErrorHandler)
}

fn handle_error(lua: &mut Lua<'_>) -> Result<usize> {
    let place = lua.callers().find(|(chunk, _)| chunk != PRELUDE);
    lua.run().error_place = place;
    let text = match lua.argument(1) {
        Value::Table if lua.push_error_text(1)? => return Ok(1),
        Value::Table => b"unknown error",
        Value::String(_) | Value::Number(_) => crate::convert::error_text(lua.string_argument(1)?),
        Value::Boolean(value) => if value { "true" } else { "false" }.as_bytes(),
        other => other.type_name().as_bytes(),
    };
    lua.push_joined([b"ERR ", text])?;
    Ok(1)
}
