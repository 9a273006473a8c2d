//! Seeing what a node does.

use super::{ALONE, Group, read, server};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::object;
use crate::key_spec::KeySpec;
use crate::server_command::ReportCommand::{self, *};
use crate::server_command::ServerCommand::{Container, Help, Monitor, Report};

pub(super) const GROUP: Group =
    Group { title: "Monitoring", name: "server", category: "@slow", commands: COMMANDS };

const THIRD_WORD: KeySpec = KeySpec::Range { first: 2, last: 2, step: 1 };
/// An operator's command that changes the node, and so cannot be part of a block, which may run twice.
pub(super) const CHANGES_NODE: Flags = ALONE.union(Flags::ADMIN).union(Flags::LOGGED);

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    server("acl", -2, Container, "Describes [users](../operate/security.md), who are set in a file. Has CAT, DRYRUN, GENPASS, GETUSER, LIST, USERS and WHOAMI.").with_subcommands(ACL),
    server("lastsave", 1, Report(LastSave), "Gives the present time, since every write is saved before it is acknowledged."),
    server("latency", -2, Container, "Has DOCTOR, HISTOGRAM, HISTORY, LATEST and RESET, for [this node](../operate/monitoring.md#latency).").with_subcommands(LATENCY),
    server("memory", -2, Container, "Has DOCTOR and STATS for this node, and USAGE for [a key](../operate/monitoring.md#large-and-hot-keys).").with_subcommands(MEMORY),
    server("module", -2, Container, "Has LIST, which is empty.").with_subcommands(MODULE),
    server("monitor", 1, Monitor, "Shows [every command](../operate/monitoring.md#monitor) that this node runs.").with(CHANGES_NODE),
    server("object", -2, Container, "Has ENCODING, FREQ and REFCOUNT, for [a key](../operate/monitoring.md#large-and-hot-keys).").with_subcommands(OBJECT),
    server("slowlog", -2, Container, "Has GET, LEN and RESET, for this node's [slow requests](../operate/monitoring.md#the-slow-log).").with_subcommands(SLOWLOG),
];

#[rustfmt::skip]
const ACL: &[Command] = &[
    report("acl|cat", -2, AclCategories, "Lists the categories, or the commands of one."),
    report("acl|dryrun", -4, AclDryRun, "Says whether a user may run a command.").with(Flags::ADMIN),
    report("acl|genpass", -2, AclNewPassword, "Makes up a password of some bits, or else of 256."),
    report("acl|getuser", 3, AclUser, "Describes a user's rights.").with(Flags::ADMIN),
    server("acl|help", 2, Help, "Lists the subcommands."),
    report("acl|list", 2, AclList, "Describes every user's rights.").with(Flags::ADMIN),
    report("acl|users", 2, AclNames, "Names the users.").with(Flags::ADMIN),
    report("acl|whoami", 2, AclWhoAmI, "Names the connection's user."),
];

#[rustfmt::skip]
const LATENCY: &[Command] = &[
    report("latency|doctor", 2, LatencyDoctor, "Describes the spikes in words."),
    server("latency|help", 2, Help, "Lists the subcommands."),
    report("latency|histogram", -2, LatencyHistogram, "Gives the distribution of some commands' times, or of all."),
    report("latency|history", 3, LatencyHistory, "Lists an event's spikes."),
    report("latency|latest", 2, LatencyLatest, "Gives each event's last spike, and its worst."),
    report("latency|reset", -2, LatencyReset, "Forgets the spikes of some events, or of all.").with(CHANGES_NODE),
];

#[rustfmt::skip]
const MEMORY: &[Command] = &[
    server("memory|doctor", 2, Report(MemoryDoctor), "Describes the node's memory in words."),
    server("memory|help", 2, Help, "Lists the subcommands."),
    server("memory|stats", 2, Report(MemoryStats), "Says what the node's memory is used for."),
    read("memory|usage", -3, THIRD_WORD, object::usage, "Estimates a key's bytes. Takes SAMPLES count, where 0 is all."),
];

#[rustfmt::skip]
const MODULE: &[Command] = &[
    server("module|help", 2, Help, "Lists the subcommands."),
    report("module|list", 2, Modules, "Lists no modules."),
];

#[rustfmt::skip]
const OBJECT: &[Command] = &[
    read("object|encoding", 3, THIRD_WORD, object::encoding, "Names the encoding of Redis that is most like the key's."),
    read("object|freq", 3, THIRD_WORD, object::frequency, "Estimates how often this node has used the key of late."),
    server("object|help", 2, Help, "Lists the subcommands."),
    read("object|idletime", 3, THIRD_WORD, object::idle_time, "Fails, since idle time is not tracked."),
    read("object|refcount", 3, THIRD_WORD, object::references, "Gives 1, since keys share no values."),
];

/// Only an administrator is shown the requests' arguments and clients.
#[rustfmt::skip]
const SLOWLOG: &[Command] = &[
    server("slowlog|get", -2, Report(SlowLogGet), "Lists the newest slow requests: 10, or some number, or all for -1."),
    server("slowlog|help", 2, Help, "Lists the subcommands."),
    server("slowlog|len", 2, Report(SlowLogLen), "Counts the slow requests that are kept."),
    report("slowlog|reset", 2, SlowLogReset, "Forgets them.").with(CHANGES_NODE),
];

pub(super) const fn report(
    name: &'static str,
    arity: i8,
    id: ReportCommand,
    summary: &'static str,
) -> Command {
    server(name, arity, Report(id), summary).with(Flags::NO_SCRIPT)
}
