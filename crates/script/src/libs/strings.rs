//! The string functions that take a pattern, and guards for the others.

use std::ops::Range;

use crate::libs::base::{guard_numbers, int_argument_or};
use crate::libs::pattern::{Capture, Matcher};
use crate::libs::{Buffer, add};
use crate::sandbox::{Slot, push_slot};
use crate::vm::{Index, Lua, Result, Value, bad_argument, fail};

pub(super) fn open(lua: &mut Lua<'_>, table: Index) -> Result {
    add(lua, table, &[("find", find), ("match", first_match), ("gsub", substitute)])?;
    add(lua, table, &[("gmatch", all_matches), ("gfind", all_matches)])?;
    lua.guard(table, "char", guard_numbers)?;
    lua.guard(table, "format", guard_numbers)?;
    // Only its allocations check the time, and repeating nothing makes none.
    lua.guard(table, "rep", |lua| {
        if lua.argument(1) != Value::String(b"") || lua.argument(2).is_nil() {
            return Ok(None);
        }
        int_argument_or(lua, 2, 0)?;
        lua.push_number(0.0).and(Ok(Some(2)))
    })
}

/// Where a search starts, by the third argument.
fn start_of_search(lua: &mut Lua<'_>, text: &[u8]) -> Result<usize> {
    let (given, len) = (lua.integer_argument_or(3, 1)?, text.len() as i64);
    Ok((if given < 0 { given + len } else { given - 1 }).clamp(0, len) as usize)
}

/// A capture of the match at `whole`, which stands for the first if there is none.
fn capture<'a>(matcher: &Matcher<'a>, nth: usize, whole: &Range<usize>) -> Result<Value<'a>> {
    match matcher.captures.get(nth) {
        None if nth == 0 => Ok(Value::String(&matcher.text[whole.clone()])),
        None => fail("invalid capture index"),
        Some(Capture::Open(_)) => fail("unfinished capture"),
        Some(&Capture::Text(start, end)) => Ok(Value::String(&matcher.text[start..end])),
        Some(&Capture::Position(at)) => Ok(Value::Number((at + 1) as f64)),
    }
}

/// Pushes the captures, or at least `least` of them, and returns their number.
fn push_captures(
    lua: &mut Lua<'_>,
    matcher: &Matcher<'_>,
    whole: &Range<usize>,
    least: usize,
) -> Result<usize> {
    let count = matcher.captures.len().max(least);
    (0..count).try_for_each(|nth| lua.push(capture(matcher, nth, whole)?))?;
    Ok(count)
}

fn find(lua: &mut Lua<'_>) -> Result<usize> {
    let (text, pattern) = (lua.string_argument(1)?, lua.string_argument(2)?);
    let (from, mut matcher) = (start_of_search(lua, text)?, Matcher::new(text, pattern));
    let is_special = |byte: &u8| b"^$*+?.([%-".contains(byte);
    let is_plain =
        lua.argument(4).is_true() || !pattern.iter().take_while(|byte| **byte != 0).any(is_special);
    let found = if is_plain {
        memchr::memmem::find(&text[from..], pattern).map(|at| from + at..from + at + pattern.len())
    } else {
        let is_anchored = matcher.take_anchor();
        matcher.search(lua, from, is_anchored)?
    };
    let Some(found) = found else { return lua.push(Value::Nil).and(Ok(1)) };
    lua.push_number((found.start + 1) as f64)?;
    lua.push_number(found.end as f64)?;
    Ok(2 + push_captures(lua, &matcher, &found, 0)?)
}

fn first_match(lua: &mut Lua<'_>) -> Result<usize> {
    let mut matcher = Matcher::new(lua.string_argument(1)?, lua.string_argument(2)?);
    let (from, is_anchored) = (start_of_search(lua, matcher.text)?, matcher.take_anchor());
    match matcher.search(lua, from, is_anchored)? {
        Some(found) => push_captures(lua, &matcher, &found, 1),
        None => lua.push(Value::Nil).and(Ok(1)),
    }
}

fn all_matches(lua: &mut Lua<'_>) -> Result<usize> {
    lua.string_argument(1)?;
    lua.string_argument(2)?;
    lua.push_iterator(next_match).and(Ok(1))
}

fn next_match(lua: &mut Lua<'_>) -> Result<usize> {
    let [Value::String(text), Value::String(pattern), Value::Number(from)] = lua.kept() else {
        unreachable!("its arguments were checked")
    };
    let mut matcher = Matcher::new(text, pattern);
    let Some(found) = matcher.search(lua, from as usize, false)? else { return Ok(0) };
    lua.keep((found.end + usize::from(found.is_empty())) as f64)?;
    push_captures(lua, &matcher, &found, 1)
}

fn substitute(lua: &mut Lua<'_>) -> Result<usize> {
    let (text, pattern) = (lua.string_argument(1)?, lua.string_argument(2)?);
    let most = int_argument_or(lua, 4, text.len() as i64 + 1)?;
    match lua.argument(3) {
        Value::Number(_) | Value::String(_) => _ = lua.string_argument(3)?,
        Value::Table | Value::Function { .. } => {}
        _ => return bad_argument(3, "string/function/table expected"),
    }
    let (mut matcher, mut out) = (Matcher::new(text, pattern), Buffer::default());
    let (is_anchored, mut from, mut copied, mut count) = (matcher.take_anchor(), 0, 0, 0);
    while count < most
        && !(is_anchored && count > 0)
        && let Some(found) = matcher.search(lua, from, is_anchored)?
    {
        out.room(lua, text.len().saturating_sub(out.bytes.len()))?;
        out.add(lua, &text[copied..found.start])?;
        add_replacement(lua, &matcher, &found, &mut out)?;
        (from, copied, count) = (found.end + usize::from(found.is_empty()), found.end, count + 1);
    }
    if count == 0 {
        lua.push_copy(1)?;
    } else {
        out.add(lua, &text[copied..])?;
        lua.push_string(&out.bytes)?;
    }
    lua.push_number(count as f64).and(Ok(2))
}

fn add_replacement(
    lua: &mut Lua<'_>,
    matcher: &Matcher<'_>,
    found: &Range<usize>,
    out: &mut Buffer,
) -> Result {
    let (whole, before) = (&matcher.text[found.clone()], out.bytes.len());
    match lua.argument(3) {
        Value::String(template) => return expand(lua, matcher, found, template, out),
        Value::Table if lua.has_metatable(3) => {
            // Its `__index` may run, so that has to be a protected call.
            push_slot(lua, Slot::Index)?;
            lua.push_copy(3)?;
            lua.push(capture(matcher, 0, found)?)?;
            lua.call(2, Some(1), None)?;
        }
        Value::Table => {
            lua.push(capture(matcher, 0, found)?)?;
            lua.get(3);
        }
        _ => {
            lua.push_copy(3)?;
            let count = push_captures(lua, matcher, found, 1)?;
            lua.call(count as Index, Some(1), None)?;
            // A function in C has not been seen by the hook.
            lua.spend(1024)?;
        }
    }
    lua.coerce_to_string(-1);
    match lua.value(-1) {
        Value::String(text) => out.add(lua, text)?,
        value if !value.is_true() => out.add(lua, whole)?,
        value => return fail(format!("invalid replacement value (a {})", value.type_name())),
    }
    lua.pop(1);
    lua.spend((out.bytes.len() - before) / 16)
}

/// Adds `template`, with a capture in place of each `%1` to `%9`, and the whole match for `%0`.
fn expand(
    lua: &mut Lua<'_>,
    matcher: &Matcher<'_>,
    found: &Range<usize>,
    mut template: &[u8],
    out: &mut Buffer,
) -> Result {
    while let Some(escape) = memchr::memchr(b'%', template) {
        let before = out.bytes.len();
        out.add(lua, &template[..escape])?;
        match template.get(escape + 1).copied().unwrap_or(0) {
            b'0' => out.add(lua, &matcher.text[found.clone()])?,
            digit @ b'1'..=b'9' => match capture(matcher, (digit - b'1').into(), found)? {
                Value::String(text) => out.add(lua, text)?,
                Value::Number(position) => out.add(lua, position.to_string().as_bytes())?,
                _ => unreachable!("a capture is one of those"),
            },
            other => out.add(lua, &[other])?,
        }
        template = template.get(escape + 2..).unwrap_or_default();
        lua.spend(4 + (out.bytes.len() - before) / 16)?;
    }
    out.add(lua, template)?;
    lua.spend(template.len() / 16)
}
