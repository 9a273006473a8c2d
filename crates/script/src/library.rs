//! Libraries of functions: their first line, and `redis.register_function`.

use crate::libs::redis::raise;
use crate::run::Registration;
use crate::script::{MAX_SOURCE_BYTES, shebang};
use crate::vm::{Index, Lua, REGISTRY, Result, Value};
use crate::{Failure, Flags, quoted};

/// Where the registry has the callback of the function that is to be called.
pub(crate) const CALLBACK: &str = "callback";
const MAX_FUNCTIONS: usize = 1024;
/// The longest name of a library or a function.
pub const MAX_NAME_BYTES: usize = 256;
const BAD_NAME: &str = "Library names can only contain letters, numbers, or underscores(_) and must \
    be at least one character long";

/// A function that a library has registered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    /// What `FCALL` calls it, in any case.
    pub name: Vec<u8>,
    /// What `FUNCTION LIST` says of it.
    pub description: Option<Vec<u8>>,
    /// Its flags.
    pub flags: Flags,
}

fn is_name(name: &[u8]) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'_')
}

/// The name in a library's first line, which is `#!lua name=NAME`.
pub fn library_name(source: &[u8]) -> std::result::Result<Vec<u8>, Failure> {
    if !source.starts_with(b"#!") {
        return Err("ERR Missing library metadata".into());
    }
    let mut words = shebang(source).ok_or("ERR Invalid library metadata")?;
    let (engine, mut name) = (&words.next().expect("it starts with one")[2..], None);
    for word in words {
        let Some((_, value)) =
            word.split_at_checked(5).filter(|it| it.0.eq_ignore_ascii_case(b"name="))
        else {
            return Err(format!("ERR Invalid metadata value given: {}", quoted(&word)).into());
        };
        if name.replace(value.to_vec()).is_some() {
            return Err("ERR Invalid metadata value, name argument was given multiple times".into());
        }
    }
    let name = name.ok_or("ERR Library name was not given")?;
    if !is_name(&name) {
        return Err(format!("ERR {BAD_NAME}").into());
    }
    if !engine.eq_ignore_ascii_case(b"lua") {
        return Err(format!("ERR Engine '{}' not found", quoted(engine)).into());
    }
    Ok(name)
}

/// `redis.register_function(name, callback)`, or the same with a table of named arguments.
pub(crate) fn register_function(lua: &mut Lua<'_>) -> Result<usize> {
    if let Registration::Refused = lua.run().registration {
        return raise(lua, "redis.register_function can only be called on FUNCTION LOAD command");
    }
    let (function, callback) = match (lua.argument_count(), lua.argument(1), lua.argument(2)) {
        (1, Value::Table, _) => named_arguments(lua)?,
        (1, ..) => {
            let error = "calling redis.register_function with a single argument is only applicable to \
                Lua table (representing named arguments).";
            return raise(lua, error);
        }
        (2, Value::String(_) | Value::Number(_), Value::Function { .. }) => {
            let name = text(lua, 1, MAX_NAME_BYTES + 1).unwrap_or_default();
            (Function { name, description: None, flags: Flags::default() }, 2)
        }
        (2, Value::String(_) | Value::Number(_), _) => {
            return raise(lua, "second argument to redis.register_function must be a function");
        }
        (2, ..) => return raise(lua, "first argument to redis.register_function must be a string"),
        _ => return raise(lua, "wrong number of arguments to redis.register_function"),
    };
    if !is_name(&function.name) {
        return raise(lua, BAD_NAME);
    }
    match &mut lua.run().registration {
        Registration::All(all)
            if all.iter().any(|it| it.name.eq_ignore_ascii_case(&function.name)) =>
        {
            return raise(lua, "Function already exists in the library");
        }
        Registration::All(all) if all.len() == MAX_FUNCTIONS => {
            return raise(lua, "a library may have 1024 functions at most");
        }
        Registration::All(all)
            if described_bytes(all.iter().chain([&function])) > MAX_SOURCE_BYTES =>
        {
            return raise(lua, "a library's descriptions may have 4 MiB at most");
        }
        Registration::All(all) => all.push(function),
        Registration::Only(name) if name.eq_ignore_ascii_case(&function.name) => {
            lua.run().registration = Registration::Found(function.name);
            lua.push_copy(callback)?;
            lua.set_field(REGISTRY, CALLBACK)?;
        }
        _ => {}
    }
    Ok(0)
}

fn described_bytes<'a>(functions: impl Iterator<Item = &'a Function>) -> usize {
    functions.flat_map(|it| &it.description).map(Vec::len).sum()
}

/// The first bytes of the string or number at `index`.
fn text(lua: &mut Lua<'_>, index: Index, max_bytes: usize) -> Option<Vec<u8>> {
    lua.coerce_to_string(index);
    let Value::String(text) = lua.value(index) else { return None };
    Some(text[..text.len().min(max_bytes)].to_vec())
}

/// Returns the function, and the place of its callback.
fn named_arguments(lua: &mut Lua<'_>) -> Result<(Function, Index)> {
    let (mut name, mut description, mut flags) = (None, None, Flags::default());
    let mut callback_key = None;
    lua.for_each(1, |lua| {
        let spelling = match lua.value(-2) {
            Value::String(key) => key[..key.len().min(MAX_NAME_BYTES)].to_vec(),
            Value::Number(_) => Vec::new(),
            _ => return raise(lua, "named argument key given to redis.register_function is not a string"),
        };
        let error = match (&spelling.to_ascii_lowercase()[..], lua.value(-1)) {
            (b"function_name", _) => {
                name = text(lua, -1, MAX_NAME_BYTES + 1);
                name.is_none().then_some(
                    "function_name argument given to redis.register_function must be a string",
                )
            }
            (b"description", _) => {
                description = text(lua, -1, usize::MAX);
                (description.is_none())
                    .then_some("description argument given to redis.register_function must be a string")
            }
            (b"callback", Value::Function { .. }) => {
                callback_key = Some(spelling);
                None
            }
            (b"callback", _) => {
                Some("callback argument given to redis.register_function must be a function")
            }
            (b"flags", Value::Table) => {
                flags = read_flags(lua, lua.top())?;
                None
            }
            (b"flags", _) => Some(
                "flags argument to redis.register_function must be a table representing function flags",
            ),
            _ => Some("unknown argument given to redis.register_function"),
        };
        error.map_or(Ok(()), |error| raise(lua, error))
    })?;
    let Some(name) = name else {
        return raise(lua, "redis.register_function must get a function name argument");
    };
    let Some(callback_key) = callback_key else {
        return raise(lua, "redis.register_function must get a callback argument");
    };
    lua.get_field(1, callback_key)?;
    Ok((Function { name, description, flags }, lua.top()))
}

fn read_flags(lua: &mut Lua<'_>, table: Index) -> Result<Flags> {
    let mut flags = Flags::default();
    for nth in 1.. {
        let more = match lua.get_element(table, nth)? {
            Value::Nil => break,
            Value::String(name) => flags.with(name),
            _ => None,
        };
        let Some(more) = more else { return raise(lua, "unknown flag given") };
        flags = more;
        lua.pop(1);
        lua.spend(16)?;
    }
    Ok(flags)
}
