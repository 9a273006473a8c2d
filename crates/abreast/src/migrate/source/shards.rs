//! Whether a node of a Redis Cluster has all of that cluster's keys.

use redis::{InfoDict, cmd};

use super::upstream::master_of;
use super::{Server, ask_if_allowed};

const ONE_OF_SEVERAL: &str = "the source is one node of a Redis Cluster";
const LACKS_RIGHTS: &str = "the source is one node of a Redis Cluster, \
    and only CLUSTER NODES could show that no other has keys";
const HIDDEN_MASTER: &str = "the source is a replica in a Redis Cluster, \
    and its master cannot be asked whether it is moving keys to another";

impl Server {
    /// Whether it is a node of a Redis Cluster.
    pub(in crate::migrate) fn is_in_cluster(&self) -> anyhow::Result<bool> {
        match ask_if_allowed::<InfoDict>(&mut self.connect()?, &cmd("INFO"))? {
            Some(info) => Ok(info.get("cluster_enabled") == Some(1)),
            None => self.greets_with("mode", "cluster"),
        }
    }

    /// Why its Redis Cluster may have keys that it lacks. None only if that is known not to be so.
    pub(in crate::migrate) fn other_shards(&self) -> anyhow::Result<Option<&'static str>> {
        let (source, request) = (&mut self.connect()?, cmd("CLUSTER").arg("NODES").clone());
        let Some(list) = ask_if_allowed::<String>(source, &request)? else {
            let info = ask_if_allowed::<InfoDict>(source, cmd("CLUSTER").arg("INFO"))?;
            let is_one = |field| info.as_ref().and_then(|it| it.get(field)) == Some(1);
            let is_alone = is_one("cluster_size") && is_one("cluster_known_nodes");
            return Ok((!is_alone).then_some(LACKS_RIGHTS));
        };
        let nodes = Node::all_in(&list);
        let Some(owner) = sole_owner(&nodes) else { return Ok(Some(ONE_OF_SEVERAL)) };
        if !nodes.iter().any(|it| it.is_myself && it.shard == owner.shard) {
            return Ok(Some(ONE_OF_SEVERAL));
        }
        if owner.is_myself || nodes.iter().all(|it| it.shard == owner.shard) {
            return Ok(None);
        }
        // A replica is not told that its master has begun to move a slot.
        let info = ask_if_allowed(source, cmd("INFO").arg("replication"))?;
        let master = info.and_then(|info| master_of(&self.address, &info));
        let Some(list) = master.and_then(|it| self.ask_other::<String>(&it, &request)) else {
            return Ok(Some(HIDDEN_MASTER));
        };
        let has_all = sole_owner(&Node::all_in(&list))
            .is_some_and(|it| it.is_myself && it.shard == owner.shard);
        Ok((!has_all).then_some(ONE_OF_SEVERAL))
    }
}

/// A line of `CLUSTER NODES`.
#[derive(Clone, Copy)]
struct Node<'a> {
    /// The id of its master, or its own if it is one.
    shard: &'a str,
    is_myself: bool,
    has_slots: bool,
    is_moving_slot: bool,
}

impl<'a> Node<'a> {
    fn all_in(list: &'a str) -> Vec<Self> {
        Vec::from_iter(list.lines().filter_map(|line| {
            let words = Vec::from_iter(line.split_whitespace());
            let (&[id, _, flags, master, ..], slots) = words.split_first_chunk::<8>()?;
            Some(Self {
                shard: if master == "-" { id } else { master },
                is_myself: flags.contains("myself"),
                has_slots: !slots.is_empty(),
                is_moving_slot: slots.iter().any(|it| it.starts_with('[')),
            })
        }))
    }
}

/// The only node that has slots, unless it is moving one.
fn sole_owner<'a>(nodes: &[Node<'a>]) -> Option<Node<'a>> {
    let mut owners = nodes.iter().filter(|it| it.has_slots);
    owners.next().copied().filter(|it| !it.is_moving_slot && owners.next().is_none())
}
