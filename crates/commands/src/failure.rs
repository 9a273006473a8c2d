//! Why a command has no ordinary reply.

use std::borrow::Cow;

use abreast_budget::OverBudget;
use abreast_view::Interrupted;

use crate::blocking::Wait;

/// What a command, or a step of one, comes to.
pub(crate) type Outcome<T = ()> = Result<T, Failure>;

#[derive(Debug)]
pub(crate) enum Failure {
    /// The view cannot go on, or the request is over its memory budget. The caller sees to it.
    Interrupted(Interrupted),
    /// The client gets this error. A handler makes all its checks before its first write.
    Error(Cow<'static, [u8]>),
    /// A blocking command has nothing to give yet.
    Wait(Box<Wait>),
}

impl From<Interrupted> for Failure {
    fn from(why: Interrupted) -> Self {
        Self::Interrupted(why)
    }
}

impl From<OverBudget> for Failure {
    fn from(_: OverBudget) -> Self {
        Self::Interrupted(Interrupted::OverBudget)
    }
}

impl From<Wait> for Failure {
    fn from(wait: Wait) -> Self {
        Self::Wait(Box::new(wait))
    }
}

pub(crate) const fn error(text: &'static str) -> Failure {
    Failure::Error(Cow::Borrowed(text.as_bytes()))
}

pub(crate) fn formatted(text: String) -> Failure {
    Failure::Error(Cow::Owned(text.into_bytes()))
}

/// An error that quotes a client's words, which need not be UTF-8.
pub(crate) fn joined(parts: &[&[u8]]) -> Failure {
    Failure::Error(Cow::Owned(parts.concat()))
}

pub(crate) fn arity(name: &str) -> Failure {
    formatted(arity_text(name))
}

pub(crate) fn arity_text(name: &str) -> String {
    format!("ERR wrong number of arguments for '{name}' command")
}

pub(crate) const SYNTAX: Failure = error("ERR syntax error");
pub(crate) const WRONG_TYPE: Failure =
    error("WRONGTYPE Operation against a key holding the wrong kind of value");
pub(crate) const NOT_AN_INTEGER: Failure = error("ERR value is not an integer or out of range");
pub(crate) const NOT_A_FLOAT: Failure = error("ERR value is not a valid float");
pub(crate) const OVERFLOW: Failure = error("ERR increment or decrement would overflow");
pub(crate) const MEMBER_TOO_LONG: Failure =
    error("ERR a member of a sorted set may have 8 MiB at most");
pub(crate) const NO_SUCH_KEY: Failure = error("ERR no such key");
