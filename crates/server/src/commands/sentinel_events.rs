//! What a node publishes on Sentinel's channels. Some clients ask who the backups are only after such news.

use std::collections::BTreeMap;

use abreast_cluster::Status;
use abreast_commands::{Message, NEW_REPLICA, REPLICA_DOWN, REPLICA_UP, SWITCH_MASTER};

use crate::commands::sentinel::{backups, offers, serves_reads, split};
use crate::pubsub::Broker;

pub(super) struct Announcer<'a> {
    broker: &'a Broker,
    service: &'a str,
    /// Each backup's address, and whether subscribers believe that it serves. None before the first look.
    told: Option<BTreeMap<String, bool>>,
}

fn words(address: &str) -> String {
    <[&str; 2]>::from(split(address)).join(" ")
}

impl<'a> Announcer<'a> {
    pub(super) fn new(broker: &'a Broker, service: &'a str) -> Self {
        Self { broker, service, told: None }
    }

    /// The events with which Sentinel ends a failover. Some clients listen only for `+slave`.
    pub(super) fn announce_switch(&mut self, status: &Status, old: &str, new: &str) {
        self.publish(SWITCH_MASTER, &format!("{} {} {}", self.service, words(old), words(new)));
        self.told = Some(BTreeMap::new());
        self.announce_backups(status, new);
    }

    /// Publishes what has become of the backups of `primary` since the last call.
    pub(super) fn announce_backups(&mut self, status: &Status, primary: &str) {
        let is_offered = offers(status);
        let offered = backups(status).filter(|(member, _)| is_offered(member));
        let now =
            BTreeMap::from_iter(offered.map(|(member, at)| (at.to_owned(), serves_reads(member))));
        for (channel, at) in self.told.iter().flat_map(|told| events(told, &now)) {
            let text = format!("slave {at} {} @ {} {}", words(at), self.service, words(primary));
            self.publish(channel, &text);
        }
        self.told = Some(now);
    }

    fn publish(&self, channel: &str, text: &str) {
        let (channel, text) = (channel.as_bytes(), text.as_bytes());
        self.broker.deliver(Message { is_sharded: false, channel, text }, None);
    }
}

/// The channels and addresses of the news. A client takes a new backup to be serving.
fn events<'a>(
    told: &'a BTreeMap<String, bool>,
    now: &'a BTreeMap<String, bool>,
) -> impl Iterator<Item = (&'static str, &'a String)> {
    let new = now.keys().filter(|at| !told.contains_key(*at));
    let removed = told.iter().filter(|(at, serves)| **serves && !now.contains_key(*at));
    let changed = now.iter().filter(|(at, serves)| told.get(*at).unwrap_or(&true) != *serves);
    (new.map(|at| (NEW_REPLICA, at)))
        .chain(removed.map(|(at, _)| (REPLICA_DOWN, at)))
        .chain(changed.map(|(at, serves)| (if *serves { REPLICA_UP } else { REPLICA_DOWN }, at)))
}
