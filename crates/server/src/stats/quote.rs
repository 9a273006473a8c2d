//! How a request is shown to operators: clipped, and without passwords.

use std::borrow::Cow;
use std::fmt::Write;

use abreast_commands::{Command, Flags};

/// How much of a request is shown.
#[derive(Clone, Copy)]
pub(crate) struct Clip {
    pub(crate) words: usize,
    pub(crate) word_bytes: usize,
}

impl Clip {
    /// For the slow log, as in Redis, and for the node's log.
    pub(crate) const SHORT: Self = Self { words: 32, word_bytes: 128 };
    /// For `MONITOR`.
    pub(crate) const LONG: Self = Self { words: 128, word_bytes: 2048 };
}

/// Whether a password may be among the arguments. Besides `AUTH` and `HELLO`, that is any command
/// for the server that has failed, such as `CONFIG SET requirepass …` or `AT 0 0 AUTH …`.
fn may_hold_password(command: &Command, has_failed: bool) -> bool {
    let is_for_server = !command.uses_data() || command.has(Flags::CONFIGURES);
    command.has(Flags::NO_AUTH) || has_failed && is_for_server
}

/// What may be shown of the `words` of a request for `command`.
pub(crate) fn shown<'a>(
    command: &Command,
    has_failed: bool,
    words: impl ExactSizeIterator<Item = &'a [u8]>,
    clip: Clip,
) -> Vec<Cow<'a, [u8]>> {
    let (count, is_secret) = (words.len(), may_hold_password(command, has_failed));
    let kept = match count {
        _ if is_secret => command.name.split('|').count(),
        _ if count > clip.words => clip.words - 1,
        _ => count,
    };
    let clipped = |word: &'a [u8]| match word.split_at_checked(clip.word_bytes) {
        None | Some((_, [])) => Cow::from(word),
        Some((start, rest)) => {
            [start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat().into()
        }
    };
    let mut shown = Vec::from_iter(words.take(kept).map(clipped));
    if count > kept && is_secret {
        shown.push(b"(redacted)".into());
    } else if count > kept {
        shown.push(format!("... ({} more arguments)", count - kept).into_bytes().into());
    }
    shown
}

/// The words on one line of printable ASCII, each in quotes, as `redis-cli` would read them.
pub(crate) fn quoted(words: &[impl AsRef<[u8]>]) -> String {
    let mut line = String::new();
    for word in words {
        line.push_str(if line.is_empty() { "\"" } else { " \"" });
        for &byte in word.as_ref() {
            match byte {
                b' '..=b'~' if byte != b'"' && byte != b'\\' => line.push(byte.into()),
                _ => write!(line, "{}", byte.escape_ascii()).expect("a string takes any text"),
            }
        }
        line.push('"');
    }
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(request: &str, has_failed: bool) -> String {
        let words = Vec::from_iter(request.split(' ').map(str::as_bytes));
        let command = Command::of(words.iter().copied()).unwrap();
        quoted(&shown(command, has_failed, words.into_iter(), Clip { words: 4, word_bytes: 8 }))
    }

    #[test]
    fn a_request_is_clipped_and_stays_on_one_line() {
        assert_eq!(line("SET k \r\n\"\\'é", false), r#""SET" "k" "\r\n\"\\'\xc3\xa9""#);
        assert_eq!(line("GET 0123456789", true), r#""GET" "01234567... (2 more bytes)""#);
        assert_eq!(line("DEL a b c", false), r#""DEL" "a" "b" "c""#);
        assert_eq!(line("DEL a b c d", false), r#""DEL" "a" "b" "... (2 more arguments)""#);
    }

    #[test]
    fn no_password_is_shown() {
        assert_eq!(line("AUTH ann sesame", false), r#""AUTH" "(redacted)""#);
        assert_eq!(line("HELLO 3 AUTH ann sesame", false), r#""HELLO" "(redacted)""#);
        assert_eq!(line("AT 0 0 AUTH sesame", true), r#""AT" "(redacted)""#);
        assert_eq!(line("CONFIG SET requirepass sesame", true), r#""CONFIG" "SET" "(redacted)""#);
    }
}
