//! `INFO` and `CONFIG GET`: the fields that Redis's clients and tools look for, and our own.

use std::sync::atomic::Ordering::Relaxed;

use abreast_cluster::{Cause, Status, bottleneck_label};
use abreast_commands::{Classes, Glob};
use abreast_resp::Reply;
use abreast_store::{IoMode, Store};
use abreast_view::{Database, Totals, View};

use crate::Server;
use crate::commands::sentinel::{self, Port};

/// The version of Redis whose commands we follow. Clients choose features by it.
const REDIS_VERSION: &str = "7.0.15";

/// Makes one line of a section for each `name = value`.
macro_rules! lines {
    ($($name:ident = $value:expr),* $(,)?) => {
        [$(format!("{}:{}\r\n", stringify!($name), $value)),*].concat()
    };
}

/// The sections that are `wanted`, or all.
pub(crate) fn text(server: &Server, port: Port, wanted: &[&[u8]]) -> String {
    let (status, service) = (server.node.status(), server.node.service());
    let stats = service.as_ref().map(|service| service.store.stats()).unwrap_or_default();
    let own = status.member(&status.name);
    let about = lines!(
        redis_version = REDIS_VERSION,
        abreast_version = env!("CARGO_PKG_VERSION"),
        redis_mode = port.mode(),
        name = status.name,
        process_id = std::process::id(),
        tcp_port = server.port,
        uptime_in_seconds = server.started.elapsed().as_secs(),
    );
    let blocked_clients = server.blocked.lock().clients();
    let blocking_keys = server.blocked.lock().keys();
    let (tracking_clients, tracked_items) = server.tracking.table.lock().counts();
    let clients = lines!(
        connected_clients = server.clients.count(),
        maxclients = server.max_clients,
        blocked_clients = blocked_clients,
        total_blocking_keys = blocking_keys,
        tracking_clients = tracking_clients,
    );
    let memory = lines!(
        used_memory = stats.memory_bytes,
        index_bytes = stats.index_bytes,
        maxmemory = server.memory,
        mem_clients_normal = server.budget.used(),
        maxmemory_clients = server.budget.limit(),
        client_memory_shortages = server.budget.shortages(),
    );
    let persistence = lines!(
        loading = u8::from(service.is_none()),
        aof_enabled = 1,
        log_bytes = status.log_bytes,
        disk_bytes = stats.disk_bytes,
        live_bytes = stats.live_bytes,
        compaction_debt_bytes = stats.compaction_debt_bytes,
        checkpoints_due = stats.checkpoints_due,
        most_runs = stats.most_runs,
        store_pressure_percent = own.map_or(0, |own| own.store_pressure_percent),
        store_bottleneck = own.and_then(|own| own.bottleneck).map_or("none", bottleneck_label),
    );
    let counts = lines!(
        total_connections_received = server.clients.total(),
        tracking_total_items = tracked_items,
        rejected_connections = server.rejected_connections(),
        connection_moves = server.connection_moves.load(Relaxed),
        cache_fills = stats.fills,
        cache_evictions = stats.evictions,
    );
    let keyspace = service.as_ref().map_or_else(String::new, |service| keyspace(&service.store));
    let mut sections = vec![
        ("Server", about),
        ("Clients", clients),
        ("Memory", memory),
        ("Persistence", persistence),
        ("Stats", counts),
        ("Replication", replication(&status)),
        ("Cluster", lines!(cluster_enabled = u8::from(port == Port::Cluster))),
        ("Keyspace", keyspace),
    ];
    if port == Port::Sentinel {
        sections.push(("Sentinel", sentinel::info(&server.sentinel_name, &status)));
    }
    let asked = |name: &str| wanted.iter().any(|want| want.eq_ignore_ascii_case(name.as_bytes()));
    let all = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(asked);
    let sections = sections.iter().filter(|(name, _)| all || asked(name));
    sections.map(|(name, lines)| format!("# {name}\r\n{lines}")).collect::<Vec<_>>().join("\r\n")
}

/// A line for each database that has keys. Counting several takes a thread, so their figures may be
/// those that [the background thread](crate::databases) found up to a second ago.
fn keyspace(store: &Store) -> String {
    let mut snapshot = store.snapshot(IoMode::NonBlocking);
    let totals = snapshot.space_totals().unwrap_or_else(|_| store.last_space_totals());
    let Ok(catalog) = snapshot.catalog() else { return String::new() };
    let line = |database: Database| {
        let Totals { keys, expiring } = totals.get(&catalog.space(database))?;
        Some(format!("db{}:keys={keys},expires={expiring},avg_ttl=0\r\n", database.number()))
    };
    Database::all().filter_map(line).collect()
}

fn replication(status: &Status) -> String {
    let own = status.member(&status.name);
    let role = if sentinel::is_primary(status) {
        let connected = sentinel::backups(status).filter(|(member, _)| member.reachable);
        let backups = connected.enumerate().map(|(index, (member, address))| {
            let ((host, port), offset) = (sentinel::split(address), member.durable);
            let (state, lag) = member.lag_ms.map_or(("sync", 0), |lag| ("online", lag / 1000));
            format!(
                "slave{index}:ip={host},port={port},state={state},offset={offset},lag={lag}\r\n"
            )
        });
        let backups: Vec<_> = backups.collect();
        lines!(role = "master", connected_slaves = backups.len()) + &backups.concat()
    } else {
        let primary = sentinel::primary(status).map(|(_, address)| sentinel::split(address));
        let (host, port) = primary.unwrap_or(("?", "0"));
        let up = primary.is_some() && own.is_some_and(|own| own.lag_ms.is_some());
        let link = if up { "up" } else { "down" };
        lines!(role = "slave", master_host = host, master_port = port, master_link_status = link)
    };
    role + &lines!(
        epoch = status.epoch,
        durable_position = own.map_or(0, |own| own.durable.0),
        committed_position = own.map_or(0, |own| own.committed.0),
        readable_position = own.map_or(0, |own| own.readable.0),
        lag_ms = own.and_then(|own| own.lag_ms).map_or(-1, |lag| lag as i64),
        replay_slowed = u8::from(own.is_some_and(|own| own.slows_replay)),
        throttled_by = status.throttled_by.map_or("none", Cause::label),
    )
}

/// `CONFIG GET pattern…`. All but `notify-keyspace-events` come from the command line, and cannot be set.
pub(crate) fn config(server: &Server, args: &[&[u8]], reply: &mut Reply<'_>) {
    let notifications =
        server.node.service().map_or(0, |it| it.store.newest_catalog().notifications);
    let settings = [
        ("appendfsync", "always".to_owned()),
        ("appendonly", "yes".to_owned()),
        ("databases", Database::COUNT.to_string()),
        ("maxclients", server.max_clients.to_string()),
        ("maxmemory", server.memory.to_string()),
        ("maxmemory-policy", "noeviction".to_owned()),
        ("notify-keyspace-events", Classes::from_bits_retain(notifications).to_string()),
        ("port", server.port.to_string()),
        ("save", String::new()),
        ("timeout", "0".to_owned()),
    ];
    let mut is_wanted = settings.each_ref().map(|_| false);
    for pattern in &args[2..] {
        if abreast_budget::admit(pattern.len()).and(abreast_budget::check()).is_err() {
            return;
        }
        let Ok(glob) = Glob::new(&pattern.to_ascii_lowercase()) else { return };
        for ((name, _), is_wanted) in settings.iter().zip(&mut is_wanted) {
            *is_wanted |= glob.matches(name.as_bytes()) == Ok(true);
        }
    }
    let found = || settings.iter().zip(is_wanted).filter(|(_, is_wanted)| *is_wanted);
    reply.map(found().count());
    for ((name, value), _) in found() {
        reply.bulk(name);
        reply.bulk(value);
    }
}
