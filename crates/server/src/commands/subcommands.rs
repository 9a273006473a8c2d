//! The subcommands of `CLIENT`, `COMMAND` and `CONFIG`. Redis checks their names and arities as it
//! does a command's, so a bad one spoils a block.

use abreast_commands::{unknown_subcommand, wrong_arity};
use abreast_resp::Reply;

const ANY: usize = usize::MAX;

/// Each as errors and `CLIENT LIST` name it, with the fewest and the most words that may follow it.
const SUBCOMMANDS: [(&str, usize, usize); 17] = [
    ("client|getname", 0, 0),
    ("client|id", 0, 0),
    ("client|info", 0, 0),
    ("client|kill", 1, ANY),
    ("client|list", 0, ANY),
    ("client|max-delay", 1, 1),
    ("client|no-evict", 1, 1),
    ("client|no-touch", 1, 1),
    ("client|setinfo", 2, 2),
    ("client|setname", 1, 1),
    ("command|count", 0, 0),
    ("command|docs", 0, ANY),
    ("command|getkeys", 1, ANY),
    ("command|help", 0, 0),
    ("command|info", 0, ANY),
    ("command|list", 0, ANY),
    ("config|get", 1, ANY),
];

/// A subcommand or an option in lower case, to match on. What is too long to be one is not copied.
pub(crate) fn keyword(word: &[u8]) -> Vec<u8> {
    if word.len() <= 32 { word.to_ascii_lowercase() } else { Vec::new() }
}

fn find(command: &str, subcommand: &[u8]) -> Option<(&'static str, usize, usize)> {
    SUBCOMMANDS.into_iter().find(|(name, ..)| {
        let (first, second) = name.split_once('|').expect("a full name has two parts");
        first == command && second.as_bytes().eq_ignore_ascii_case(subcommand)
    })
}

/// The full name of a subcommand, if there is such a one.
pub(crate) fn full_name(command: &str, subcommand: &[u8]) -> Option<&'static str> {
    find(command, subcommand).map(|(name, ..)| name)
}

/// Checks the subcommand, if `command` has them, or else replies with what is wrong with it.
pub(crate) fn admit(command: &str, args: &[&[u8]], reply: &mut Reply<'_>) -> bool {
    let ("client" | "command" | "config", [_, subcommand, rest @ ..]) = (command, args) else {
        return true;
    };
    match find(command, subcommand) {
        Some((_, fewest, most)) if (fewest..=most).contains(&rest.len()) => return true,
        Some((name, ..)) => wrong_arity(name, reply),
        None => unknown_subcommand(args, reply),
    }
    false
}
