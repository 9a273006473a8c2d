//! `SLOWLOG`, `LATENCY`, `MEMORY STATS` and the other small reports on the node.

use abreast_commands::{Permission, ReportCommand, list_categories};
use abreast_resp::{Reply, parse_integer};

use crate::Server;
use crate::client::Client;
use crate::commands::acl;
use crate::commands::info::human;
use crate::commands::sentinel::Port;
use crate::stats::counters::CommandTotals;
use crate::stats::process::resident_memory;
use crate::stats::slow_log;
use crate::stats::spikes::{HISTORIES, History};

impl Client {
    pub(crate) fn report(&self, id: ReportCommand, args: &[&[u8]], reply: &mut Reply<'_>) {
        let (server, words) = (&*self.server, args.get(2..).unwrap_or_default());
        let users = server.users.get();
        match id {
            ReportCommand::AclCategories => list_categories(words, reply),
            ReportCommand::AclDryRun => acl::dry_run(&users, words[0], &words[1..], reply),
            ReportCommand::AclList => acl::list(&users, reply),
            ReportCommand::AclNames => acl::names(&users, reply),
            ReportCommand::AclNewPassword => acl::new_password(words, reply),
            ReportCommand::AclUser => acl::user(&users, words[0], reply),
            ReportCommand::AclWhoAmI => reply.bulk(self.user()),
            ReportCommand::LastSave => {
                reply.integer(server.node.clock().time_of_day().as_secs() as i64)
            }
            ReportCommand::LatencyDoctor => reply.verbatim(&latency_in_words()),
            ReportCommand::LatencyHistogram => histograms(server, words, reply),
            ReportCommand::LatencyHistory => spike_history(words[0], reply),
            ReportCommand::LatencyLatest => latest_spikes(reply),
            ReportCommand::LatencyReset => reply.integer(forget_spikes(words) as i64),
            ReportCommand::MemoryDoctor => reply.verbatim(&memory_in_words(server)),
            ReportCommand::MemoryStats => memory_stats(server, reply),
            ReportCommand::Modules => reply.array(0),
            ReportCommand::ResetStatistics => {
                server.trends.reset();
                reply.ok();
            }
            ReportCommand::SlowLogGet => self.slow_requests(words, reply),
            ReportCommand::SlowLogLen => reply.integer(slow_log::len() as i64),
            ReportCommand::SlowLogReset => {
                slow_log::clear();
                reply.ok();
            }
        }
    }

    /// `SLOWLOG GET [count]`. An exporter needs only the times, so anyone gets those, with the
    /// commands' names. Who sent what is for an administrator, as `CLIENT LIST` is.
    fn slow_requests(&self, words: &[&[u8]], reply: &mut Reply<'_>) {
        let count = match words {
            [] => Some(10),
            [count] => parse_integer(count).filter(|count| *count >= -1),
            _ => None,
        };
        let Some(count) = count else {
            return reply.error("ERR count should be greater than or equal to -1");
        };
        let requests = slow_log::newest(usize::try_from(count).unwrap_or(usize::MAX));
        reply.array(requests.len());
        for (id, request) in requests {
            reply.array(6);
            reply.integer(id as i64);
            reply.integer(request.time.as_secs() as i64);
            reply.integer(request.took.as_micros() as i64);
            if self.permission() == Permission::Admin && self.port != Port::Sentinel {
                reply.array(request.words.len());
                request.words.iter().for_each(|word| reply.bulk(word));
                reply.bulk(request.address.to_string());
                reply.bulk(&request.client_name);
            } else {
                reply.array(1);
                [request.command, "", ""].iter().for_each(|text| reply.bulk(text));
            }
        }
    }
}

/// `LATENCY HISTOGRAM [command…]`. A command's name also stands for its subcommands.
fn histograms(server: &Server, names: &[&[u8]], reply: &mut Reply<'_>) {
    let mut commands = server.trends.totals().commands;
    commands.retain(|name, totals| {
        let parent = name.split_once('|').map_or(*name, |(parent, _)| parent);
        let is_it = |asked: &&[u8]| {
            abreast_budget::step().is_err()
                || [name, parent].iter().any(|it| asked.eq_ignore_ascii_case(it.as_bytes()))
        };
        totals.durations.count() > 0 && (names.is_empty() || names.iter().any(is_it))
    });
    reply.map(commands.len());
    for (name, CommandTotals { durations, .. }) in commands {
        let mut steps = Vec::from_iter(durations.by_powers_of_two().filter(|(_, sum)| *sum > 0));
        steps.dedup_by_key(|(_, sum)| *sum);
        reply.bulk(name);
        reply.map(2);
        reply.bulk("calls");
        reply.integer(durations.count() as i64);
        reply.bulk("histogram_usec");
        reply.map(steps.len());
        for (bound, sum) in steps {
            reply.integer(bound.as_micros() as i64);
            reply.integer(sum as i64);
        }
    }
}

fn latest_spikes(reply: &mut Reply<'_>) {
    let histories = HISTORIES.lock().clone();
    reply.array(histories.len());
    for (event, History { spikes, worst_ms }) in histories {
        let (time, ms) = *spikes.back().expect("a history has a spike");
        reply.array(4);
        reply.bulk(event);
        [time, ms, worst_ms].into_iter().for_each(|number| reply.integer(number as i64));
    }
}

fn spike_history(event: &[u8], reply: &mut Reply<'_>) {
    let mut histories = HISTORIES.lock().clone().into_iter();
    let (_, history) = histories.find(|(name, _)| name.as_bytes() == event).unwrap_or_default();
    reply.array(history.spikes.len());
    for (time, ms) in history.spikes {
        reply.array(2);
        reply.integer(time as i64);
        reply.integer(ms as i64);
    }
}

/// Returns how many events had any. No `events` means all.
fn forget_spikes(events: &[&[u8]]) -> usize {
    let mut known = Vec::from_iter(HISTORIES.lock().keys().copied());
    known.retain(|name| events.is_empty() || events.contains(&name.as_bytes()));
    known.iter().filter_map(|name| HISTORIES.lock().remove(name)).count()
}

fn latency_in_words() -> String {
    let describe = |(event, History { spikes, worst_ms }): (&&str, &History)| {
        let advice = match *event {
            "commit" => "Look at the disks and the network, and at `abreast status`.",
            _ => "SLOWLOG GET shows the requests.",
        };
        format!(
            "{event}: spikes in {} seconds, the worst of {worst_ms} ms. {advice}\n",
            spikes.len()
        )
    };
    let text: String = HISTORIES.lock().iter().map(describe).collect();
    if text.is_empty() { "No latency spike has been recorded.\n".to_owned() } else { text }
}

fn memory_stats(server: &Server, reply: &mut Reply<'_>) {
    let stats = server.store_stats();
    let figures = [
        ("peak.allocated", server.trends.peak_memory(stats.memory_bytes)),
        ("total.allocated", stats.memory_bytes),
        ("clients.normal", server.budget.used() as u64),
        ("index.bytes", stats.index_bytes),
        ("allocator.resident", resident_memory().unwrap_or(0)),
        ("disk.bytes", stats.disk_bytes),
    ];
    reply.map(figures.len());
    for (name, bytes) in figures {
        reply.bulk(name);
        reply.integer(bytes as i64);
    }
}

fn memory_in_words(server: &Server) -> String {
    let stats = server.store_stats();
    let [resident, bound] = [resident_memory().unwrap_or(0), server.memory].map(human);
    let [cache, index] = [stats.memory_bytes, stats.index_bytes].map(human);
    format!(
        "This node holds {resident} of the {bound} that --memory allows. Recent writes and the cache \
         take {cache}, indexes {index} and clients {}. A full cache is normal: the rest of the data \
         is on disk, and no key is ever evicted.\n",
        human(server.budget.used() as u64)
    )
}
