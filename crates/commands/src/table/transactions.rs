//! Transactions and positions.

use super::{ALONE, Group, UNQUEUED, server};
use crate::command::Command;
use crate::flags::Flags;
use crate::key_spec::ALL;
use crate::server_command::ServerCommand::*;

pub(super) const GROUP: Group = Group {
    title: "Transactions and positions",
    name: "transactions",
    category: "@transaction",
    commands: COMMANDS,
};

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    server("at", -4, At, "Runs a command at a position of at least some number, and gives the position with its reply.").with(UNQUEUED),
    server("changes", -2, Changes, "Lists the keys that each record after a position [has changed](../use/features.md#the-change-feed).").with(ALONE).costs("Reads the log from that position."),
    server("discard", 1, Discard, "Drops the queued commands.").with(UNQUEUED),
    server("exec", 1, Exec, "Runs the queued commands as one.").with(UNQUEUED),
    server("multi", 1, Multi, "Starts to queue commands.").with(UNQUEUED),
    server("once", -4, Once, "Runs a write at most once, and gives a repeat the first reply.").with(UNQUEUED),
    server("position", 1, Position, "Gives the position of this connection's last data command.").with(ALONE),
    server("unwatch", 1, Unwatch, "Stops watching keys.").with(Flags::NO_SCRIPT),
    server("wait", 3, Wait, "Counts the backups that have this connection's writes.").with(Flags::NO_SCRIPT),
    server("waitaof", 4, Wait, "Counts the nodes that have this connection's writes on disk.").with(Flags::NO_SCRIPT),
    server("watch", -2, Watch, "Makes the next EXEC fail if any of these keys changes first.").with_keys(ALL).with(UNQUEUED),
];
