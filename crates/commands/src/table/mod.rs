//! Every command, in one file for each group. Lookup, locking, users' rights, `COMMAND` and the reference
//! page all come from here. `CONTRIBUTING.md` has the recipe for a new command.
//!
//! A data command's row has a name, an arity (see [`Command::arity`]), its [`KeySpec`], a handler and a
//! summary. It is made by `read`, which runs on any node, by `write`, or by `delete`, which is a write that
//! a full disk still allows. The methods at the end of this file add the optional parts. A new group gets a
//! file here, and a line in `GROUPS`.
//!
//! The row of a command that the server answers has a [`ServerCommand`] in place of the keys and the
//! handler. The server matches on that, and never on the name:
//!
//! | if the command | the server answers it in | and its row needs |
//! | --- | --- | --- |
//! | changes only the connection's settings, so it can be part of a transaction | `Client::answer_on` | nothing more |
//! | changes anything else of the client | `Client::answer` | `NO_MULTI`, and `CHANGES_CONTEXT` if it changes the user or the database |
//! | waits, or needs the session | `session/dispatch.rs` | `NO_MULTI` or `UNQUEUED`, unless `answer_on` also has a form that does not wait |

mod bits;
mod connection;
mod geo;
mod hashes;
mod hyperloglog;
mod introspection;
mod keyspace;
mod lists;
mod migration;
mod pubsub;
mod scripting;
mod sets;
mod sorted_sets;
mod streams;
mod strings;
mod transactions;

use crate::command::{Access, Action, Command, Handler};
use crate::flags::Flags;
use crate::key_spec::KeySpec;
use crate::layout::Hint;
use crate::server_command::ServerCommand;

/// Commands that belong together.
pub(crate) struct Group {
    pub(crate) title: &'static str,
    /// Its name in `COMMAND DOCS`.
    pub(crate) name: &'static str,
    /// Its name among Redis's access categories.
    pub(crate) category: &'static str,
    pub(crate) commands: &'static [Command],
}

/// In the order of the reference page.
pub(crate) static GROUPS: &[Group] = &[
    strings::GROUP,
    bits::GROUP,
    hyperloglog::GROUP,
    hashes::GROUP,
    sets::GROUP,
    sorted_sets::GROUP,
    geo::GROUP,
    lists::GROUP,
    streams::GROUP,
    keyspace::GROUP,
    migration::GROUP,
    pubsub::GROUP,
    transactions::GROUP,
    scripting::GROUP,
    connection::GROUP,
    introspection::GROUP,
];

const STORES: &str = "The result must fit in one record.";
const DRAWS: &str = "A negative count draws at most 1,048,576.";

/// A command that cannot be part of a block or a script.
const ALONE: Flags = Flags::NO_MULTI.union(Flags::NO_SCRIPT);
/// A command that controls blocks, so it runs at once inside one.
const UNQUEUED: Flags = Flags::UNQUEUED.union(Flags::NO_SCRIPT);

type Text = &'static str;

const fn row(name: Text, arity: i8, access: Access, action: Action, summary: Text) -> Command {
    Command {
        name,
        access,
        flags: Flags::empty(),
        arity,
        keys: KeySpec::None,
        action,
        subcommands: &[],
        hint: None,
        deadline_argc: None,
        summary,
        cost: None,
    }
}

/// A command that the server answers.
const fn server(name: Text, arity: i8, id: ServerCommand, summary: Text) -> Command {
    row(name, arity, Access::Server, Action::Server(id), summary)
}

/// A data command that any node can run.
const fn read(name: Text, arity: i8, keys: KeySpec, handler: Handler, summary: Text) -> Command {
    row(name, arity, Access::Read, Action::Data(handler), summary).with_keys(keys)
}

/// A data command that only the primary can run.
const fn write(name: Text, arity: i8, keys: KeySpec, handler: Handler, summary: Text) -> Command {
    row(name, arity, Access::Write, Action::Data(handler), summary).with_keys(keys)
}

/// A write that only removes keys or members.
const fn delete(name: Text, arity: i8, keys: KeySpec, handler: Handler, summary: Text) -> Command {
    write(name, arity, keys, handler, summary).with(Flags::ONLY_DELETES)
}

impl Command {
    /// Adds flags.
    const fn with(self, flags: Flags) -> Self {
        Self { flags: self.flags.union(flags), ..self }
    }

    const fn with_keys(self, keys: KeySpec) -> Self {
        Self { keys, ..self }
    }

    /// Each is named `parent|child`, and its arity counts both words.
    const fn with_subcommands(self, subcommands: &'static [Self]) -> Self {
        Self { subcommands, ..self }
    }

    /// Says where in a large collection it starts, for prefetching.
    const fn at(self, hint: Hint) -> Self {
        Self { hint: Some(hint), ..self }
    }

    /// Says that it probably sets a deadline if it has this many arguments, for prefetching.
    const fn sets_deadline_with(self, argc: u8) -> Self {
        Self { deadline_argc: Some(argc), ..self }
    }

    /// Tells the reference page how its cost differs from Redis's.
    const fn costs(self, cost: Text) -> Self {
        Self { cost: Some(cost), ..self }
    }
}
