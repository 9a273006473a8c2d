//! `CLUSTER`: on its own port, the cluster presents itself to Redis Cluster's clients as one shard
//! that owns every slot. The primary is that shard's master, and the backups are its replicas.

use abreast_cluster::{MemberStatus, Status};
use abreast_commands::ClusterCommand;
use abreast_resp::Reply;
use crc_fast::CrcAlgorithm::Crc16Xmodem;

use crate::commands::sentinel::{Port, may_be_left_out, offers, serves_reads, split};

const SLOTS: u64 = 16_384;
const LAST_SLOT: i64 = SLOTS as i64 - 1;

const DISABLED: &str = "ERR This instance has cluster support disabled";
const DOWN: &str = "CLUSTERDOWN The cluster is down";

/// The slot that Redis Cluster gives a key. If it has a tag, as `{user}:1` has, only that counts.
pub(crate) fn slot(key: &[u8]) -> u64 {
    let tag = || {
        let rest = &key[key.iter().position(|byte| *byte == b'{')? + 1..];
        Some(&rest[..rest.iter().position(|byte| *byte == b'}')?])
    };
    crc_fast::checksum(Crc16Xmodem, tag().filter(|tag| !tag.is_empty()).unwrap_or(key)) % SLOTS
}

/// The error that sends a client to the primary for `key`, or has it ask again while there is no other.
pub(crate) fn redirection(status: &Status, key: &[u8]) -> String {
    let elsewhere = status.primary.as_ref().filter(|primary| **primary != status.name);
    match elsewhere.and_then(|name| Node::of(status.member(name)?)) {
        Some(Node { host, port, .. }) => format!("MOVED {} {host}:{port}", slot(key)),
        None => DOWN.to_owned(),
    }
}

/// Clients expect 40 hexadecimal digits.
fn node_id(name: &str) -> String {
    blake3::hash(name.as_bytes()).to_hex()[..40].to_owned()
}

/// A member that has a cluster port.
struct Node<'a> {
    member: &'a MemberStatus,
    id: String,
    host: &'a str,
    port: i64,
}

impl<'a> Node<'a> {
    fn of(member: &'a MemberStatus) -> Option<Self> {
        let (host, port) = split(member.cluster_address.as_ref()?);
        Some(Self { member, id: node_id(&member.name), host, port: port.parse().ok()? })
    }
}

struct Shard<'a> {
    status: &'a Status,
    /// Between two primaries, it is the last one.
    master: Node<'a>,
    replicas: Vec<Node<'a>>,
}

impl<'a> Shard<'a> {
    /// None if this node cannot tell who the master is, so that clients ask another.
    fn of(status: &'a Status) -> Option<Self> {
        let name = status.primary.as_ref().or(status.last_primary.as_ref())?;
        let master = Node::of(status.member(name)?).filter(|_| !may_be_left_out(status))?;
        let is_offered = offers(status);
        let others = status.members.iter().filter(|it| it.name != *name && is_offered(it));
        Some(Self { status, master, replicas: others.filter_map(Node::of).collect() })
    }

    fn nodes(&self) -> impl Iterator<Item = &Node<'a>> + Clone {
        [&self.master].into_iter().chain(&self.replicas)
    }

    fn is_master(&self, node: &Node) -> bool {
        node.id == self.master.id
    }

    fn is_healthy(&self, node: &Node) -> bool {
        if self.is_master(node) { self.status.primary.is_some() } else { serves_reads(node.member) }
    }

    fn slots(&self, reply: &mut Reply<'_>) {
        let nodes = self.nodes().filter(|node| self.is_master(node) || self.is_healthy(node));
        reply.array(1);
        reply.array(2 + nodes.clone().count());
        reply.integer(0);
        reply.integer(LAST_SLOT);
        for node in nodes {
            reply.array(4);
            reply.bulk(node.host);
            reply.integer(node.port);
            reply.bulk(&node.id);
            reply.map(0);
        }
    }

    fn shards(&self, reply: &mut Reply<'_>) {
        reply.array(1);
        reply.map(2);
        reply.bulk("slots");
        reply.array(2);
        reply.integer(0);
        reply.integer(LAST_SLOT);
        reply.bulk("nodes");
        reply.array(self.nodes().count());
        for node in self.nodes() {
            let role = if self.is_master(node) { "master" } else { "replica" };
            reply.map(7);
            ["id", &node.id, "port"].iter().for_each(|text| reply.bulk(text));
            reply.integer(node.port);
            let texts =
                ["ip", node.host, "endpoint", node.host, "role", role, "replication-offset"];
            texts.iter().for_each(|text| reply.bulk(text));
            reply.integer(node.member.readable.0 as i64);
            reply.bulk("health");
            reply.bulk(if self.is_healthy(node) { "online" } else { "fail" });
        }
    }

    /// A line of `CLUSTER NODES`.
    fn line(&self, node: &Node) -> String {
        let (Node { id, host, port, member }, epoch) = (node, self.status.epoch);
        let myself = if member.name == self.status.name { "myself," } else { "" };
        let (role, master, slots) = match self.is_master(node) {
            true => ("master", "-", format!(" 0-{LAST_SLOT}")),
            false => ("slave", &self.master.id[..], String::new()),
        };
        let (fail, link) =
            if self.is_healthy(node) { ("", "connected") } else { (",fail", "disconnected") };
        format!("{id} {host}:{port}@{port} {myself}{role}{fail} {master} 0 0 {epoch} {link}{slots}")
    }

    fn replicas_of(&self, id: &[u8], reply: &mut Reply<'_>) {
        match self.nodes().find(|node| node.id.as_bytes() == id) {
            None => reply.error([b"ERR Unknown node ", &id[..id.len().min(128)]].concat()),
            Some(node) if !self.is_master(node) => {
                reply.error("ERR The specified node is not a master");
            }
            Some(_) => {
                reply.array(self.replicas.len());
                self.replicas.iter().for_each(|node| reply.bulk(self.line(node)));
            }
        }
    }
}

fn info(status: &Status) -> String {
    let (state, ok) = if status.primary.is_some() { ("ok", SLOTS) } else { ("fail", 0) };
    let (failed, epoch) = (SLOTS - ok, status.epoch);
    let nodes = status.members.iter().filter_map(Node::of).count();
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{ok}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:{failed}\r\ncluster_known_nodes:{nodes}\r\n\
         cluster_size:1\r\ncluster_current_epoch:{epoch}\r\ncluster_my_epoch:{epoch}\r\n"
    )
}

/// `CLUSTER subcommand [arg]`, whose arity has been checked.
pub(crate) fn answer(
    status: &Status,
    port: Port,
    (command, args): (ClusterCommand, &[&[u8]]),
    reply: &mut Reply<'_>,
) {
    match (command, Shard::of(status)) {
        _ if port != Port::Cluster => reply.error(DISABLED),
        (ClusterCommand::Info, _) => reply.verbatim(&info(status)),
        (ClusterCommand::KeySlot, _) => reply.integer(slot(args[2]) as i64),
        (ClusterCommand::MyId, _) => reply.bulk(node_id(&status.name)),
        (_, None) => reply.error(DOWN),
        (ClusterCommand::Nodes, Some(shard)) => {
            reply.verbatim(&shard.nodes().map(|node| shard.line(node) + "\n").collect::<String>());
        }
        (ClusterCommand::Replicas, Some(shard)) => shard.replicas_of(args[2], reply),
        (ClusterCommand::Shards, Some(shard)) => shard.shards(reply),
        (ClusterCommand::Slots, Some(shard)) => shard.slots(reply),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_redis_clusters() {
        assert_eq!(slot(b"123456789"), 0x31c3);
        assert_eq!(slot(b"{user}:1{x}"), slot(b"user"));
        assert_eq!(slot(b"a{{b}}"), slot(b"{b"));
        assert_ne!(slot(b"a{}{b}"), slot(b"b"));
        assert_ne!(slot(b"a{}"), slot(b""));
    }
}
