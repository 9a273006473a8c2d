//! Answers as Redis Sentinel does, so that Redis's clients find the primary and follow a failover.
//!
//! Clients believe the first answer that they get. So a node names a primary only while it knows
//! that one is working, and otherwise says that it does not know, which sends them to the next.

use std::time::Duration;

use abreast_cluster::{MemberStatus, Status};
use abreast_commands::unknown_subcommand;
use abreast_resp::Reply;

use crate::Server;

/// The one service that every cluster monitors.
const SERVICE: &str = "abreast";
pub(crate) const SWITCH_CHANNEL: &str = "+switch-master";
const ANNOUNCE_POLL: Duration = Duration::from_millis(50);

/// Which listener a client came in by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Port {
    Data,
    Sentinel,
}

/// The host and the port of `HOST:PORT`.
pub(crate) fn split(address: &str) -> (&str, &str) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, "0"));
    (host.trim_matches(['[', ']']), port)
}

/// The working primary, and its address.
pub(crate) fn primary(status: &Status) -> Option<(&MemberStatus, &str)> {
    let member = status.member(status.primary.as_ref()?)?;
    Some((member, member.client_address.as_ref()?))
}

/// Every other member that has ever started, and its address.
pub(crate) fn backups(status: &Status) -> impl Iterator<Item = (&MemberStatus, &str)> {
    let others = status.members.iter().filter(|m| Some(&m.name) != status.primary.as_ref());
    others.filter_map(|member| Some((member, member.client_address.as_deref()?)))
}

pub(crate) fn is_primary(status: &Status) -> bool {
    status.primary.as_ref() == Some(&status.name)
}

/// `SENTINEL subcommand [arg…]`.
pub(crate) fn answer(status: &Status, port: Port, args: &[&[u8]], reply: &mut Reply<'_>) {
    let subcommand = args[1].to_ascii_lowercase();
    let is_ours = |name: &[u8]| name == SERVICE.as_bytes();
    match (&subcommand[..], &args[2..], primary(status)) {
        (b"get-master-addr-by-name", [name], Some((_, address))) if is_ours(name) => {
            let (host, port) = split(address);
            reply.array(2);
            reply.bulk(host);
            reply.bulk(port);
        }
        (b"get-master-addr-by-name", [_], _) => reply.null_array(),
        (b"masters", [], primary) => {
            reply.array(primary.iter().len());
            primary.inspect(|(_, address)| describe_primary(status, address, reply));
        }
        (b"master", [name], Some((_, address))) if is_ours(name) => {
            describe_primary(status, address, reply);
        }
        (b"replicas" | b"slaves", [name], _) if is_ours(name) => {
            reply.array(backups(status).count());
            backups(status).for_each(|(member, at)| describe_backup(status, member, at, reply));
        }
        (b"sentinels", [name], _) if is_ours(name) => describe_sentinels(status, port, reply),
        (b"master" | b"replicas" | b"slaves" | b"sentinels", [_], _) => {
            reply.error("ERR No such master with that name");
        }
        (b"myid", [], _) => reply.bulk(&status.name),
        _ => unknown_subcommand(args, reply),
    }
}

fn describe(name: &str, address: &str, flags: &str, more: &[(&str, &str)], reply: &mut Reply<'_>) {
    let (host, port) = split(address);
    let common = [("name", name), ("ip", host), ("port", port), ("runid", name), ("flags", flags)];
    reply.map(common.len() + more.len());
    for (field, value) in common.iter().chain(more) {
        reply.bulk(field);
        reply.bulk(value);
    }
}

fn describe_primary(status: &Status, address: &str, reply: &mut Reply<'_>) {
    let others = (status.members.len() - 1).to_string();
    let more = [
        ("role-reported", "master"),
        ("config-epoch", &status.epoch.to_string()),
        ("num-slaves", &others),
        ("num-other-sentinels", &others),
        ("quorum", &others),
    ];
    describe(SERVICE, address, "master", &more, reply);
}

fn describe_backup(status: &Status, member: &MemberStatus, address: &str, reply: &mut Reply<'_>) {
    let serves = member.reachable && member.lag_ms.is_some_and(|lag| lag < 2000);
    let (host, port) = primary(status).map_or(("?", "0"), |(_, address)| split(address));
    let more = [
        ("role-reported", "slave"),
        ("master-link-status", if serves { "ok" } else { "err" }),
        ("master-host", host),
        ("master-port", port),
        ("slave-priority", "100"),
        ("slave-repl-offset", &member.readable.to_string()),
    ];
    describe(address, address, if serves { "slave" } else { "s_down,slave" }, &more, reply);
}

/// The other nodes, each on the kind of port that the client is using here.
fn describe_sentinels(status: &Status, port: Port, reply: &mut Reply<'_>) {
    let others = status.members.iter().filter(|member| member.name != status.name);
    let others: Vec<_> = others
        .filter_map(|member| match port {
            Port::Data => Some((member, member.client_address.as_ref()?)),
            Port::Sentinel => Some((member, member.sentinel_address.as_ref()?)),
        })
        .collect();
    reply.array(others.len());
    for (member, address) in others {
        let flags = if member.reachable { "sentinel" } else { "s_down,sentinel" };
        describe(&member.name, address, flags, &[], reply);
    }
}

/// `ROLE`.
pub(crate) fn role(status: &Status, port: Port, reply: &mut Reply<'_>) {
    let own = status.member(&status.name);
    let position = own.map_or(0, |own| own.readable.0 as i64);
    if port == Port::Sentinel {
        reply.array(2);
        reply.bulk("sentinel");
        reply.array(1);
        reply.bulk(SERVICE);
    } else if is_primary(status) {
        let connected = || backups(status).filter(|(member, _)| member.reachable);
        reply.array(3);
        reply.bulk("master");
        reply.integer(position);
        reply.array(connected().count());
        for (member, address) in connected() {
            let (host, port) = split(address);
            reply.array(3);
            [host, port, &member.durable.to_string()].iter().for_each(|text| reply.bulk(text));
        }
    } else {
        let (host, port) = primary(status).map_or(("?", "0"), |(_, address)| split(address));
        let connected = status.primary.is_some() && own.is_some_and(|own| own.lag_ms.is_some());
        reply.array(5);
        reply.bulk("slave");
        reply.bulk(host);
        reply.integer(port.parse().unwrap_or(0));
        reply.bulk(if connected { "connected" } else { "connect" });
        reply.integer(position);
    }
}

/// Tells subscribers each time the primary's address changes.
pub(crate) fn announce_failovers(server: &Server) {
    let mut last: Option<String> = None;
    loop {
        if let Some((_, address)) = primary(&server.node.status())
            && let Some(old) = last.replace(address.to_owned()).filter(|old| old != address)
        {
            let ((old_host, old_port), (host, port)) = (split(&old), split(address));
            // It is no error if nobody is listening.
            let _ =
                server.announcements.send(format!("{SERVICE} {old_host} {old_port} {host} {port}"));
        }
        std::thread::sleep(ANNOUNCE_POLL);
    }
}
