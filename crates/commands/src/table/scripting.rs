//! Scripts and functions.

use super::{Group, Text, server};
use crate::command::Command;
use crate::flags::Flags;
use crate::key_spec::{KeySpec, counted_at};
use crate::server_command::ScriptCommand::{self, *};
use crate::server_command::{ScriptKind, ServerCommand};

pub(super) const GROUP: Group = Group {
    title: "Scripts and functions",
    name: "scripting",
    category: "@scripting",
    commands: COMMANDS,
};

/// `script numkeys key… arg…`.
const KEYS: KeySpec =
    KeySpec::Found { find: |words| [0..0, counted_at(2, words)], has_first: false };
const FUNCTION_COST: &str = "The library's top-level code runs on every call.";

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    script("eval", -3, Eval { read_only: false }, "Runs a Lua script as one transaction. One that writes needs the primary.").with_keys(KEYS).with(Flags::STORES_VALUES),
    script("eval_ro", -3, Eval { read_only: true }, "Runs a script that may not write.").with_keys(KEYS),
    script("evalsha", -3, EvalSha { read_only: false }, "Runs a script by its SHA-1 digest. One that writes needs the primary.").with_keys(KEYS).with(Flags::STORES_VALUES),
    script("evalsha_ro", -3, EvalSha { read_only: true }, "Runs a script that may not write, by its digest.").with_keys(KEYS),
    script("fcall", -3, Call { read_only: false }, "Calls a function as one transaction. One that writes needs the primary.").with_keys(KEYS).costs(FUNCTION_COST).with(Flags::STORES_VALUES),
    script("fcall_ro", -3, Call { read_only: true }, "Calls a function that has the flag no-writes.").with_keys(KEYS).costs(FUNCTION_COST),
    server("function", -2, ServerCommand::Container, "Has DELETE, FLUSH, LOAD and RESTORE, which need the primary, and DUMP, KILL, LIST and STATS.").with_subcommands(FUNCTION),
    server("script", -2, ServerCommand::Container, "Has EXISTS, FLUSH, KILL and LOAD.").with_subcommands(SCRIPT),
];

#[rustfmt::skip]
const FUNCTION: &[Command] = &[
    script("function|delete", 3, FunctionDelete, "Deletes a library.").with(Flags::WRITERS_ONLY).with(Flags::LOGGED),
    script("function|dump", 2, FunctionDump, "Gives all the libraries as one payload."),
    script("function|flush", -2, FunctionFlush, "Deletes every library.").with(Flags::ADMIN).with(Flags::LOGGED),
    server("function|help", 2, ServerCommand::Help, "Lists the subcommands."),
    kill("function|kill", ScriptKind::Function, "Stops the function that has run longest on this node."),
    script("function|list", -2, FunctionList, "Describes libraries. Takes LIBRARYNAME pattern and WITHCODE."),
    script("function|load", -3, FunctionLoad, "Adds a library. Takes REPLACE.").with(Flags::WRITERS_ONLY),
    script("function|restore", -3, FunctionRestore, "Adds the libraries of a payload. Takes APPEND, REPLACE or FLUSH.").with(Flags::WRITERS_ONLY).with(Flags::LOGGED),
    script("function|stats", 2, FunctionStats, "Counts the libraries, and names the function that has run longest."),
];

#[rustfmt::skip]
const SCRIPT: &[Command] = &[
    script("script|exists", -3, ScriptExists, "Says which digests are those of known scripts."),
    script("script|flush", -2, ScriptFlush, "Forgets every script.").with(Flags::ADMIN).with(Flags::LOGGED),
    server("script|help", 2, ServerCommand::Help, "Lists the subcommands."),
    kill("script|kill", ScriptKind::Script, "Stops the script that has run longest on this node."),
    script("script|load", 3, ScriptLoad, "Keeps a script for EVALSHA, and gives its digest."),
];

const fn script(name: Text, arity: i8, id: ScriptCommand, summary: Text) -> Command {
    server(name, arity, ServerCommand::Script(id), summary).with(Flags::NO_SCRIPT)
}

const fn kill(name: Text, kind: ScriptKind, summary: Text) -> Command {
    server(name, 2, ServerCommand::KillScript(kind), summary)
        .with(Flags::NO_SCRIPT)
        .with(Flags::ADMIN.union(Flags::LOGGED))
}
