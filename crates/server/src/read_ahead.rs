//! Brings into memory what a group of requests will miss there, before any of them runs.
//!
//! A command that names a cold key is rehearsed by itself, with no locks, and its reply is thrown
//! away. While the engine's files are in the page cache, that is done on the spot and only for
//! writes, which would otherwise fail with their locks held and be rehearsed whole. Once reads wait
//! for a disk it is done on threads that may block, several at once, and only this connection waits.

use std::sync::Arc;

use abreast_budget::{Account, Budget};
use abreast_cluster::Service;
use abreast_commands::{Access, Command};
use abreast_resp::{Protocol, Reply};
use abreast_store::{Cold, Pace};
use tokio::task::JoinHandle;

use crate::input::Request;

/// Waking a thread costs about as much as a read does, so each is given a few.
const READS_A_THREAD: usize = 3;
/// The most threads that one connection takes.
const MOST_THREADS: usize = 8;
/// A larger request is not worth copying. It will have a thread of its own.
const MOST_BYTES: usize = 16 << 10;
/// A rehearsal that needs more memory is given up.
const MOST_MEMORY: usize = 1 << 20;

/// Rehearsals that are under way on other threads.
pub(crate) struct DiskReads(Vec<JoinHandle<()>>);

impl DiskReads {
    pub(crate) async fn finish(self) {
        for thread in self.0 {
            thread.await.expect("a request does not panic");
        }
    }
}

/// A command with a copy of its name and arguments.
type Rehearsal = (&'static Command, Vec<Vec<u8>>);

/// Brings in what `requests` need of the `cold` keys, or starts to. They must be data commands
/// that their client may make.
pub(crate) fn read_ahead<'a>(
    service: &Arc<Service>,
    budget: &'static Budget,
    cold: &Cold,
    requests: impl Iterator<Item = Request<'a>>,
) -> Option<DiskReads> {
    let requests = requests.filter(|request| request.bytes.len() <= MOST_BYTES);
    let (mut rehearsals, mut scratch) = (Vec::new(), Vec::new());
    let is_cold = |key: &[u8]| cold.includes(service.store.hash_secret(), key);
    let is_slow = service.store.is_disk_slow();
    for request in requests {
        let command = request.command.expect("it is a data command");
        if is_slow {
            request.with_args(|args| plan(command, args, is_cold, &mut rehearsals));
        } else if command.access == Access::Write {
            request.with_args(|args| {
                let mut has_cold = false;
                command.stored_keys(args, |key| has_cold |= is_cold(key));
                if has_cold {
                    rehearse(service, budget, command, args, Pace::Quick, &mut scratch);
                }
            });
        }
    }
    (!rehearsals.is_empty()).then(|| start(service, budget, rehearsals))
}

fn plan(
    command: &'static Command,
    args: &[&[u8]],
    is_cold: impl Fn(&[u8]) -> bool,
    rehearsals: &mut Vec<Rehearsal>,
) {
    let mut keys = 0;
    command.keys(args, |_| keys += 1);
    command.keys(args, |key| match keys {
        _ if !is_cold(&abreast_commands::stored_key(key)) => {}
        1 => rehearsals.push((command, args.iter().map(|arg| arg.to_vec()).collect())),
        // Rehearsed whole, it would read its keys one after another.
        _ => {
            let exists = Command::find(b"exists").expect("it is a command");
            rehearsals.push((exists, vec![exists.name.into(), key.to_vec()]));
        }
    });
}

fn start(
    service: &Arc<Service>,
    budget: &'static Budget,
    mut rehearsals: Vec<Rehearsal>,
) -> DiskReads {
    let share = rehearsals.len().div_ceil(MOST_THREADS).max(READS_A_THREAD);
    let mut threads = Vec::new();
    while !rehearsals.is_empty() {
        let (service, share) =
            (service.clone(), rehearsals.split_off(rehearsals.len().saturating_sub(share)));
        threads.push(tokio::task::spawn_blocking(move || {
            let mut scratch = Vec::new();
            for (command, args) in share {
                let args: Vec<_> = args.iter().map(Vec::as_slice).collect();
                rehearse(&service, budget, command, &args, Pace::Ahead, &mut scratch);
            }
        }));
    }
    DiskReads(threads)
}

/// If it is interrupted, the request itself will read the rest.
fn rehearse(
    service: &Service,
    budget: &'static Budget,
    command: &Command,
    args: &[&[u8]],
    pace: Pace,
    scratch: &mut Vec<u8>,
) {
    scratch.clear();
    let (store, reply) = (&service.store, &mut Reply::new(scratch, Protocol::Resp2));
    Account::new(budget).track(MOST_MEMORY, || {
        if command.access == Access::Read {
            _ = command.run(&mut store.snapshot(pace), args, reply);
        } else if let Some(sequencer) = &service.sequencer
            && let Ok(mut rehearsal) = store.rehearse(sequencer, service.clock.now_ms(), pace)
        {
            _ = command.run(&mut rehearsal, args, reply);
        }
    });
}
