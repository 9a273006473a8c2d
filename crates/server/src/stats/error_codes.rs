//! Numbers the codes that errors start with, so that they can be counted in an array.
//!
//! A script can make up any code. So only a limited number get a place, and only plain ones, since
//! they become names in `INFO` and labels in the metrics. The rest count as `OTHER`.

use std::sync::OnceLock;

/// These say that a command was not run.
const REFUSALS: [&str; 9] = [
    "TRYAGAIN",
    "MASTERDOWN",
    "READONLY",
    "LOADING",
    "NOREPLICAS",
    "MOVED",
    "CLUSTERDOWN",
    "NOAUTH",
    "NOPERM",
];
/// These have a place too, whatever scripts do.
const FAILURES: [&str; 7] =
    ["ERR", "WRONGTYPE", "UNCERTAIN", "EXECABORT", "NOSCRIPT", "WRONGPASS", "OTHER"];
pub(super) const FIXED_CODES: usize = REFUSALS.len() + FAILURES.len();
const OTHER: usize = FIXED_CODES - 1;
pub(super) const MAX_CODES: usize = 128;
const MAX_CODE_BYTES: usize = 32;

static LEARNED: [OnceLock<String>; MAX_CODES - FIXED_CODES] =
    [const { OnceLock::new() }; MAX_CODES - FIXED_CODES];

/// The text of `reply`, if it is an error.
#[inline]
pub(crate) fn error_in(reply: &[u8]) -> Option<&[u8]> {
    reply.strip_prefix(b"-")
}

fn code_of(error: &[u8]) -> &[u8] {
    let start = &error[..error.len().min(MAX_CODE_BYTES + 1)];
    start.split(u8::is_ascii_whitespace).next().unwrap_or_default()
}

/// Whether the command that got this error was refused, rather than run.
pub(crate) fn is_refusal(error: &[u8]) -> bool {
    let code = code_of(error);
    REFUSALS.iter().any(|refusal| refusal.as_bytes() == code)
        || error.starts_with(b"ERR wrong number of arguments")
}

/// The place of the error's code among the [`names`].
pub(super) fn number_of(error: &[u8]) -> usize {
    let code = code_of(error);
    let is_plain = (1..=MAX_CODE_BYTES).contains(&code.len())
        && code.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'_');
    if !is_plain {
        return OTHER;
    }
    let learned = LEARNED.iter().map(|it| &it.get_or_init(|| code.escape_ascii().to_string())[..]);
    let mut names = REFUSALS.into_iter().chain(FAILURES).chain(learned);
    names.position(|name| name.as_bytes() == code).unwrap_or(OTHER)
}

/// The codes that have a place so far.
pub(super) fn names() -> impl Iterator<Item = &'static str> {
    let learned = LEARNED.iter().map_while(|code| code.get().map(String::as_str));
    REFUSALS.into_iter().chain(FAILURES).chain(learned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_codes_are_bounded_and_crowd_out_none_of_ours() {
        let name = |error: &str| {
            let number = number_of(error.as_bytes());
            names().nth(number).unwrap()
        };
        assert_eq!(name("MINE went wrong\r\n"), "MINE");
        for odd in ["", " x", "a:b=c d", "\"x", &"X".repeat(33)] {
            assert_eq!(name(odd), "OTHER");
        }
        (0..1000).for_each(|number| _ = name(&format!("E{number}")));
        assert_eq!(names().count(), MAX_CODES);
        assert_eq!(["E999", "UNCERTAIN x", "MINE\r\n"].map(name), ["OTHER", "UNCERTAIN", "MINE"]);
    }
}
