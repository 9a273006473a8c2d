//! Lua's patterns. Lua's own matcher cannot be stopped, and can overflow the thread's stack.

use std::ops::Range;

use smallvec::SmallVec;

use crate::vm::{Lua, Result, fail};

const MAX_CAPTURES: usize = 32;
/// How many choices may be open at once.
const MAX_DEPTH: usize = 200;

#[derive(Clone, Copy)]
pub(super) enum Capture {
    /// Its `)` has not been reached.
    Open(usize),
    Text(usize, usize),
    /// `()`.
    Position(usize),
}

/// Matches one pattern against one text, by backtracking.
pub(super) struct Matcher<'a> {
    pub(super) text: &'a [u8],
    pattern: &'a [u8],
    /// Those of the last match.
    pub(super) captures: SmallVec<[Capture; 8]>,
    depth: usize,
}

#[inline]
fn is_in_class(byte: u8, class: u8) -> bool {
    let is_in = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return byte == class,
    };
    is_in != class.is_ascii_uppercase()
}

/// `set` is what lies between the brackets.
fn is_in_set(byte: u8, set: &[u8]) -> bool {
    let (is_negated, mut rest) = set.strip_prefix(b"^").map_or((false, set), |rest| (true, rest));
    loop {
        let is_in;
        (is_in, rest) = match rest {
            [] => return is_negated,
            [b'%', class, rest @ ..] => (is_in_class(byte, *class), rest),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [single, rest @ ..] => (*single == byte, rest),
        };
        if is_in {
            return !is_negated;
        }
    }
}

#[inline(always)]
fn matches_item(byte: u8, item: &[u8]) -> bool {
    match item {
        [b'.'] => true,
        [b'%', class] => is_in_class(byte, *class),
        [b'[', set @ .., b']'] => is_in_set(byte, set),
        _ => item[0] == byte,
    }
}

/// Splits off the first item of a pattern, which stands for one byte.
#[inline]
fn split_item(pattern: &[u8]) -> Result<(&[u8], &[u8])> {
    let len = match pattern {
        [b'%'] => return fail("malformed pattern (ends with '%')"),
        [b'%', ..] => 2,
        [b'[', rest @ ..] => {
            let mut at = 1 + usize::from(rest.first() == Some(&b'^'));
            // The first member may be a `]`.
            loop {
                let Some(&member) = pattern.get(at) else {
                    return fail("malformed pattern (missing ']')");
                };
                at += if member == b'%' { 2 } else { 1 };
                if pattern.get(at) == Some(&b']') {
                    break at + 1;
                }
            }
        }
        _ => 1,
    };
    Ok(pattern.split_at(len))
}

/// The item that the first byte of every match must match, if that is plain to see.
fn required_item(pattern: &[u8]) -> Option<&[u8]> {
    if let [] | [b'(' | b')' | b'$', ..] | [b'%', b'b' | b'f' | b'0'..=b'9', ..] = pattern {
        return None;
    }
    let (item, rest) = split_item(pattern).ok()?;
    (!matches!(rest, [b'?' | b'*' | b'-', ..])).then_some(item)
}

impl<'a> Matcher<'a> {
    /// As in Lua 5.1, a zero byte ends the pattern.
    pub(super) fn new(text: &'a [u8], pattern: &'a [u8]) -> Self {
        let pattern = pattern.split(|&byte| byte == 0).next().unwrap_or_default();
        Self { text, pattern, captures: SmallVec::new(), depth: 0 }
    }

    /// Takes a leading `^` off the pattern, and says whether there was one.
    pub(super) fn take_anchor(&mut self) -> bool {
        self.pattern.strip_prefix(b"^").map(|rest| self.pattern = rest).is_some()
    }

    /// The first match that starts at `from`, or later unless it is anchored.
    pub(super) fn search(
        &mut self,
        lua: &mut Lua<'_>,
        from: usize,
        is_anchored: bool,
    ) -> Result<Option<Range<usize>>> {
        lua.spend(self.pattern.len())?;
        let (first, mut start) = (required_item(self.pattern).filter(|_| !is_anchored), from);
        while start <= if is_anchored { from } else { self.text.len() } {
            if let Some(item) = first {
                start = self.skip(lua, start, item, false)?;
            }
            self.captures.clear();
            if let Some(end) = self.attempt(lua, start, self.pattern)? {
                return Ok(Some(start..end));
            }
            start += 1;
        }
        Ok(None)
    }

    /// The end of the bytes from `at` on that all match `item`, or that all do not.
    #[inline]
    fn skip(&self, lua: &mut Lua<'_>, mut at: usize, item: &[u8], matching: bool) -> Result<usize> {
        for piece in self.text[at..].chunks(if item.len() < 64 { 256 } else { 1 }) {
            let len =
                piece.iter().take_while(|&&byte| matches_item(byte, item) == matching).count();
            at += len;
            lua.spend(item.len() * (len + 1))?;
            if len < piece.len() {
                break;
            }
        }
        Ok(at)
    }

    fn attempt(&mut self, lua: &mut Lua<'_>, at: usize, pattern: &[u8]) -> Result<Option<usize>> {
        if self.depth == MAX_DEPTH {
            return fail("pattern too complex");
        }
        self.depth += 1;
        let end = self.advance(lua, at, pattern);
        self.depth -= 1;
        end
    }

    fn advance(
        &mut self,
        lua: &mut Lua<'_>,
        mut at: usize,
        mut pattern: &[u8],
    ) -> Result<Option<usize>> {
        loop {
            lua.spend(2)?;
            let step = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(lua, Capture::Position(at), at, rest),
                [b'(', rest @ ..] => return self.open(lua, Capture::Open(at), at, rest),
                [b')', rest @ ..] => return self.close(lua, at, rest),
                [b'%', b'b', open, close, rest @ ..] => {
                    self.balanced(lua, at, *open, *close)?.map(|end| (end, rest))
                }
                [b'%', b'b', ..] => return fail("unbalanced pattern"),
                [b'%', b'f', rest @ ..] => self.frontier(lua, at, rest)?.map(|rest| (at, rest)),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => {
                    self.back_reference(lua, at, *digit)?.map(|end| (end, rest))
                }
                _ => {
                    let (item, rest) = split_item(pattern)?;
                    let matches = self.matches(lua, at, item)?;
                    match rest {
                        [b'?', rest @ ..] => {
                            if matches && let Some(end) = self.attempt(lua, at + 1, rest)? {
                                return Ok(Some(end));
                            }
                            Some((at, rest))
                        }
                        [b'*', rest @ ..] => return self.longest(lua, at, item, rest),
                        [b'+', rest @ ..] if matches => {
                            return self.longest(lua, at + 1, item, rest);
                        }
                        [b'-', rest @ ..] => return self.shortest(lua, at, item, rest),
                        _ => matches.then_some((at + 1, rest)),
                    }
                }
            };
            let Some(step) = step else { return Ok(None) };
            (at, pattern) = step;
        }
    }

    #[inline]
    fn matches(&self, lua: &mut Lua<'_>, at: usize, item: &[u8]) -> Result<bool> {
        lua.spend(item.len())?;
        Ok(self.text.get(at).is_some_and(|&byte| matches_item(byte, item)))
    }

    fn longest(
        &mut self,
        lua: &mut Lua<'_>,
        at: usize,
        item: &[u8],
        rest: &[u8],
    ) -> Result<Option<usize>> {
        let last = self.skip(lua, at, item, true)?;
        (at..=last).rev().find_map(|at| self.attempt(lua, at, rest).transpose()).transpose()
    }

    fn shortest(
        &mut self,
        lua: &mut Lua<'_>,
        mut at: usize,
        item: &[u8],
        rest: &[u8],
    ) -> Result<Option<usize>> {
        loop {
            let end = self.attempt(lua, at, rest)?;
            if end.is_some() || !self.matches(lua, at, item)? {
                return Ok(end);
            }
            at += 1;
        }
    }

    fn open(
        &mut self,
        lua: &mut Lua<'_>,
        capture: Capture,
        at: usize,
        rest: &[u8],
    ) -> Result<Option<usize>> {
        if self.captures.len() == MAX_CAPTURES {
            return fail("too many captures");
        }
        self.captures.push(capture);
        let end = self.attempt(lua, at, rest)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, lua: &mut Lua<'_>, at: usize, rest: &[u8]) -> Result<Option<usize>> {
        let innermost = self.captures.iter().enumerate().rev().find_map(|(nth, it)| match it {
            Capture::Open(start) => Some((nth, *start)),
            _ => None,
        });
        let Some((nth, start)) = innermost else { return fail("invalid pattern capture") };
        self.captures[nth] = Capture::Text(start, at);
        let end = self.attempt(lua, at, rest)?;
        if end.is_none() {
            self.captures[nth] = Capture::Open(start);
        }
        Ok(end)
    }

    fn balanced(&self, lua: &mut Lua<'_>, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        if self.text.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut depth = 1;
        for (at, &byte) in self.text.iter().enumerate().skip(at + 1) {
            lua.spend(1)?;
            depth += if byte == close { -1 } else { i32::from(byte == open) };
            if depth == 0 {
                return Ok(Some(at + 1));
            }
        }
        Ok(None)
    }

    fn frontier<'p>(
        &self,
        lua: &mut Lua<'_>,
        at: usize,
        pattern: &'p [u8],
    ) -> Result<Option<&'p [u8]>> {
        if pattern.first() != Some(&b'[') {
            return fail("missing '[' after '%f' in pattern");
        }
        let (set, rest) = split_item(pattern)?;
        lua.spend(set.len())?;
        let is_in = |at: usize| matches_item(self.text.get(at).copied().unwrap_or(0), set);
        Ok((!is_in(at.wrapping_sub(1)) && is_in(at)).then_some(rest))
    }

    fn back_reference(&self, lua: &mut Lua<'_>, at: usize, digit: u8) -> Result<Option<usize>> {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            None | Some(Capture::Open(_)) => fail("invalid capture index"),
            Some(Capture::Position(_)) => Ok(None),
            Some(&Capture::Text(start, end)) => {
                lua.spend((end - start) / 16)?;
                Ok(self.text[at..].starts_with(&self.text[start..end]).then_some(at + end - start))
            }
        }
    }
}
