//! The connection and the cluster.

use super::introspection::{CHANGES_NODE, report};
use super::{ALONE, Group, UNQUEUED, server, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::config;
use crate::key_spec::KeySpec;
use crate::server_command::ServerCommand::*;
use crate::server_command::{ClientCommand, ClusterCommand, ReportCommand, TrackingCommand};

pub(super) const GROUP: Group = Group {
    title: "The connection and the cluster",
    name: "connection",
    category: "@connection",
    commands: COMMANDS,
};

const SIGNS_IN: Flags = Flags::NO_AUTH.union(Flags::CHANGES_CONTEXT);

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    server("abreast", -2, Abreast, "Administers the cluster.").with(ALONE).with(Flags::ADMIN).with_subcommands(ABREAST),
    server("auth", -2, Auth, "Signs in.").with(ALONE).with(SIGNS_IN),
    server("client", -2, Container, "Names, lists and closes connections.").with_subcommands(CLIENT),
    server("cluster", -2, Container, "On [the cluster port](../use/clients.md#clients-for-redis-cluster), has INFO, KEYSLOT, MYID, NODES, REPLICAS, SHARDS and SLOTS.").with_subcommands(CLUSTER),
    server("command", -1, Describe, "Describes commands. Has COUNT, DOCS, GETKEYS, INFO and LIST.").with_subcommands(COMMAND),
    server("config", -2, Container, "Reads settings, and sets [a few](../operate/configuration.md#config-set). Only notify-keyspace-events needs the primary.").with_subcommands(CONFIG),
    server("echo", 2, Echo, "Answers with its argument."),
    server("hello", -1, Hello, "Chooses RESP2 or RESP3, and may sign in.").with(ALONE).with(SIGNS_IN),
    server("info", -1, Info, "Describes the node."),
    server("ping", -1, Ping, "Answers PONG."),
    server("quit", -1, Quit, "Closes the connection.").with(UNQUEUED).with(Flags::NO_AUTH),
    server("readonly", 1, ReadBackups(true), "On the cluster port, lets a backup serve reads. On the client port it always does."),
    server("readwrite", 1, ReadBackups(false), "Undoes READONLY."),
    server("reset", 1, Reset, "Makes the connection as new.").with(UNQUEUED).with(SIGNS_IN),
    server("role", 1, Role, "Says whether the node is the primary.").with(Flags::NO_SCRIPT),
    server("select", 2, Select, "Chooses one of the sixteen databases.").with(Flags::CHANGES_CONTEXT),
    server("sentinel", -2, Sentinel, "Finds the primary and the backups, as Redis Sentinel does.").with(Flags::NO_SCRIPT),
    server("time", 1, Time, "Gives the time of day by the cluster clock."),
];

/// Its other subcommands need the rights of the command itself.
#[rustfmt::skip]
const ABREAST: &[Command] = &[
    server("abreast|status", -2, Abreast, "Describes the cluster.").with(ALONE),
];

/// Those that reach other users' connections need an administrator.
#[rustfmt::skip]
const CLIENT: &[Command] = &[
    server("client|caching", 3, Tracking(TrackingCommand::Caching), "Says whether the keys of the next command are tracked.").with(ALONE),
    client("client|getname", 2, ClientCommand::GetName, "Gives the connection's name."),
    server("client|getredir", 2, Tracking(TrackingCommand::Redirection), "Says which connection gets the invalidations.").with(ALONE),
    server("client|help", 2, Help, "Lists the subcommands."),
    client("client|id", 2, ClientCommand::Id, "Gives the connection's id."),
    client("client|info", 2, ClientCommand::Info, "Describes the connection."),
    server("client|kill", -3, KillClients, "Closes connections.").with(CHANGES_NODE),
    client("client|list", -2, ClientCommand::List, "Describes every connection.").with(Flags::ADMIN),
    client("client|max-delay", 3, ClientCommand::MaxDelay, "Has requests refused while the node is this far behind with them."),
    client("client|no-evict", 3, ClientCommand::IgnoredSwitch, "Does nothing."),
    client("client|no-touch", 3, ClientCommand::IgnoredSwitch, "Does nothing."),
    client("client|reads", -2, ClientCommand::Reads, "Has a backup's reads be CURRENT or only FRESH, or says which they are."),
    server("client|reply", 3, ReplyMode, "Turns replies OFF or ON, or has the node SKIP the next one.").with(ALONE),
    client("client|setinfo", 4, ClientCommand::SetInfo, "Names the client's library or its version."),
    client("client|setname", 3, ClientCommand::SetName, "Names the connection."),
    server("client|tracking", -3, Tracking(TrackingCommand::Switch), "Has the node say when cached keys change.").with(ALONE),
    server("client|trackinginfo", 2, Tracking(TrackingCommand::Info), "Describes the connection's tracking.").with(ALONE),
    server("client|unblock", -3, UnblockClient, "Ends the wait of another connection's blocking command.").with(ALONE).with(Flags::ADMIN),
];

#[rustfmt::skip]
const CLUSTER: &[Command] = &[
    server("cluster|help", 2, Help, "Lists the subcommands."),
    server("cluster|info", 2, Cluster(ClusterCommand::Info), "Says whether there is a primary."),
    server("cluster|keyslot", 3, Cluster(ClusterCommand::KeySlot), "Gives a key's slot."),
    server("cluster|myid", 2, Cluster(ClusterCommand::MyId), "Gives this node's id."),
    server("cluster|nodes", 2, Cluster(ClusterCommand::Nodes), "Describes every node."),
    server("cluster|replicas", 3, Cluster(ClusterCommand::Replicas), "Describes the backups, given the primary's id."),
    server("cluster|shards", 2, Cluster(ClusterCommand::Shards), "Describes the one shard."),
    server("cluster|slaves", 3, Cluster(ClusterCommand::Replicas), "The same as REPLICAS."),
    server("cluster|slots", 2, Cluster(ClusterCommand::Slots), "Names the nodes that serve the slots."),
];

#[rustfmt::skip]
const COMMAND: &[Command] = &[
    server("command|count", 2, Describe, "Counts the commands."),
    server("command|docs", -2, Describe, "Says what commands do."),
    server("command|getkeys", -3, Describe, "Lists the keys that a request names."),
    server("command|help", 2, Describe, "Lists the subcommands."),
    server("command|info", -2, Describe, "Describes commands."),
    server("command|list", -2, Describe, "Lists the commands' names."),
];

#[rustfmt::skip]
const CONFIG: &[Command] = &[
    server("config|get", -3, ConfigGet, "Reads the settings that match some patterns.").with(Flags::NO_SCRIPT),
    server("config|help", 2, Help, "Lists the subcommands."),
    report("config|resetstat", 2, ReportCommand::ResetStatistics, "Has INFO count from zero again.").with(CHANGES_NODE),
    write("config|set", -4, KeySpec::None, config::set, "Sets notify-keyspace-events for the whole cluster, or this node's thresholds.").with(Flags::NO_SCRIPT).with(Flags::ADMIN).with(Flags::LOGGED).with(Flags::CONFIGURES),
];

const fn client(
    name: &'static str,
    arity: i8,
    id: ClientCommand,
    summary: &'static str,
) -> Command {
    server(name, arity, Client(id), summary).with(Flags::NO_SCRIPT)
}
