//! Publish and subscribe.

use super::{ALONE, Group, server, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::publish::{publish, spublish};
use crate::key_spec::KeySpec;
use crate::server_command::ServerCommand::*;
use crate::server_command::Subscription::{Channels, Patterns, Shards};

pub(super) const GROUP: Group = Group {
    title: "Publish and subscribe",
    name: "pubsub",
    category: "@pubsub",
    commands: COMMANDS,
};

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    server("psubscribe", -2, Subscribe(Patterns), "Listens to the channels that match a pattern.").with(ALONE),
    write("publish", 3, KeySpec::None, publish, "Sends a message to subscribers on every node, once it is saved. Counts those on the primary."),
    server("pubsub", -2, Container, "Tells of this node's subscribers.").with_subcommands(PUBSUB),
    server("punsubscribe", -1, Unsubscribe(Patterns), "Stops listening by pattern.").with(ALONE),
    write("spublish", 3, KeySpec::None, spublish, "Publishes to a shard channel.").with(Flags::SHARD_CHANNEL),
    server("ssubscribe", -2, Subscribe(Shards), "Listens to shard channels.").with(ALONE.union(Flags::SHARD_CHANNEL)),
    server("subscribe", -2, Subscribe(Channels), "Listens to channels, on any node.").with(ALONE),
    server("sunsubscribe", -1, Unsubscribe(Shards), "Stops listening to shard channels.").with(ALONE.union(Flags::SHARD_CHANNEL)),
    server("unsubscribe", -1, Unsubscribe(Channels), "Stops listening.").with(ALONE),
];

#[rustfmt::skip]
const PUBSUB: &[Command] = &[
    server("pubsub|channels", -2, ListChannels(Channels), "Lists the channels that have subscribers."),
    server("pubsub|help", 2, Help, "Lists the subcommands."),
    server("pubsub|numpat", 2, CountPatterns, "Counts the patterns that have subscribers."),
    server("pubsub|numsub", -2, CountSubscribers(Channels), "Counts each channel's subscribers."),
    server("pubsub|shardchannels", -2, ListChannels(Shards), "Lists the shard channels that have subscribers."),
    server("pubsub|shardnumsub", -2, CountSubscribers(Shards), "Counts each shard channel's subscribers."),
];
