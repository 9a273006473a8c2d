//! Scripts and functions: what [`abreast_script`] needs in order to run on the store.
//!
//! Nobody can tell beforehand whether a script will write. So it starts as a read, on a snapshot and on
//! any node. At its first write it is [interrupted](Interrupted::MustWrite) and started again as a write,
//! which a backup refuses. A script that has once tried to write starts as a write on the primary.
//!
//! A script that uses keys which it has not declared is restarted more often. It can be killed once
//! it has run for 50 ms. Among keys that keep expiring, a slow script runs with `TIME` standing
//! still. If it waits for `TIME` to advance, it runs once more while no key expires, and requests
//! that need the time to advance wait or are refused.
//!
//! A script from `SCRIPT LOAD` on the primary is stored until `SCRIPT FLUSH`, or until it and those
//! loaded since its last load pass 8 MiB. One from `EVAL`, or from `SCRIPT LOAD` on a backup or by
//! a read-only user, is only in that node's cache of 16 MiB, where those in use stay longest.
//! `SCRIPT FLUSH` leaves a backup's cached copies until it becomes the primary. A refused request
//! changes no cache. `FUNCTION DUMP` and `FUNCTION RESTORE` use Redis's format.

mod functions;
mod host;
mod imported;
mod libraries;
mod loaded;
mod running;
mod scripts;
mod table;
mod writers;

use std::cell::Cell;
use std::sync::atomic::AtomicU64;

use abreast_commands::{Args, Command, Permission, ScriptCommand, keyword};
use abreast_resp::{Reply, parse_integer};
use abreast_script::{Arguments, Cache, Failure, Script, Sha};
use abreast_store::{LockSet, Store, Versioned};
use abreast_view::Interrupted;

pub(crate) use self::functions::write_libraries;
pub(crate) use self::running::EarlierRuns;
use self::running::Running;
pub(crate) use self::scripts::CacheChanges;
use crate::client::Client;
use crate::errors;
use crate::exec::jobs::show_values;
use crate::exec::{Attempt, Job};
use crate::stats::inner::Inner;

type Outcome<T = ()> = Result<T, Failure>;

/// What a node keeps of scripts, outside the store.
#[derive(Default)]
pub(crate) struct Scripting {
    scripts: Cache,
    new_writers: writers::NewWriters,
    /// The generation that this node last began, as the primary.
    last_flush: AtomicU64,
    /// Copies of those in the store. The table says which are current, so all have generation 0.
    libraries: Cache,
    pub(crate) running: Running,
}

/// What a request needs to know of the service that it runs on.
#[derive(Clone, Copy, Default)]
pub(crate) struct NodeState {
    pub(crate) is_primary: bool,
    /// A disk is nearly full, so it refuses most writes.
    pub(crate) is_full: bool,
    /// A write would be neither refused nor held back for long.
    pub(crate) takes_writes: bool,
}

/// One of the commands for scripts and functions, alone or in a block.
pub(crate) struct ScriptRequest<'a> {
    id: ScriptCommand,
    command: &'static Command,
    args: Args<'a>,
    client: &'a Client,
    earlier_runs: &'a EarlierRuns,
    node_state: NodeState,
    /// When it began, if it had not paused between its runs.
    began: std::time::Instant,
    /// Whether its job is being run as a write.
    writes: Cell<bool>,
}

impl<'a> ScriptRequest<'a> {
    /// `command` must be [a script's](Command::script), and accept `args`.
    pub(crate) fn new(
        command: &'static Command,
        args: Args<'a>,
        (client, earlier_runs): (&'a Client, &'a EarlierRuns),
        node_state: NodeState,
    ) -> Self {
        let id = command.script().expect("other commands have other jobs");
        let request = Self {
            id,
            began: std::time::Instant::now() - earlier_runs.age.get(),
            command,
            args,
            client,
            earlier_runs,
            node_state,
            writes: false.into(),
        };
        // This is the usual way to run a script, so it is spared a first attempt as a read.
        if id == (ScriptCommand::EvalSha { read_only: false })
            && let Some(script) =
                Sha::parse(args[1]).and_then(|sha| request.node().scripts.get(sha, 0))
        {
            request.writes.set(request.expects_write(&script));
        }
        request
    }

    /// Runs it as part of a block, which is being run as a write or not.
    pub(crate) fn run_in_block(
        &self,
        writes: bool,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        reply: &mut Reply<'_>,
        inner: &mut Inner,
    ) -> Result<(), Interrupted> {
        self.writes.set(writes);
        let start = reply.mark();
        match self.answer(view, changes, reply, inner) {
            Ok(()) => {}
            Err(Failure::Interrupted(why)) => return Err(why),
            Err(Failure::Error(text)) => {
                reply.rewind(start);
                reply.error(text);
            }
        }
        Ok(abreast_budget::long_step()?)
    }

    fn node(&self) -> &'a Scripting {
        &self.client.server.scripting
    }

    /// Whether this node and this user can write.
    fn can_write(&self) -> bool {
        self.node_state.is_primary && self.client.permission() >= Permission::Write
    }

    /// Whether `script` is best started as a write. This run may only read, so that must not get it refused.
    fn expects_write(&self, script: &Script) -> bool {
        script.has_written() && self.can_write() && self.node_state.takes_writes
    }

    /// Has the job started again as a write, unless it is one.
    fn require_write(&self) -> Result<(), Interrupted> {
        if self.writes.get() { Ok(()) } else { Err(Interrupted::MustWrite) }
    }

    /// The keys and the other arguments of `EVAL` or `FCALL`.
    fn arguments(&self, not_a_number: &str) -> Outcome<Arguments<'_>> {
        let count = usize::try_from(parse_integer(self.args[2]).ok_or(not_a_number)?);
        let count = count.map_err(|_| "ERR Number of keys can't be negative")?;
        let (keys, others) = (self.args[3..].split_at_checked(count))
            .ok_or("ERR Number of keys can't be greater than number of args")?;
        Ok(Arguments { keys, others })
    }

    /// Whether the subcommand has no argument besides `SYNC` or `ASYNC`, which make no difference here.
    fn has_only_flush_mode(&self) -> bool {
        match &self.args[2..] {
            [mode] => matches!(&keyword(mode)[..], b"sync" | b"async"),
            others => others.is_empty(),
        }
    }

    fn answer(
        &self,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        reply: &mut Reply<'_>,
        inner: &mut Inner,
    ) -> Outcome {
        match self.id {
            ScriptCommand::Eval { read_only } | ScriptCommand::EvalSha { read_only } => {
                let arguments = self.arguments(errors::NOT_AN_INTEGER)?;
                self.eval(arguments, read_only, view, changes, reply, inner)
            }
            ScriptCommand::Call { read_only } => self.call_function(read_only, view, reply, inner),
            ScriptCommand::FunctionDelete => self.delete_library(view, reply),
            ScriptCommand::FunctionDump => functions::dump(view, reply),
            ScriptCommand::FunctionFlush => self.flush_libraries(view, reply),
            ScriptCommand::FunctionList => self.list_libraries(view, reply),
            ScriptCommand::FunctionLoad => self.load_library(view, reply),
            ScriptCommand::FunctionRestore => self.restore_libraries(view, reply),
            ScriptCommand::FunctionStats => self.function_stats(view, reply),
            ScriptCommand::ScriptExists => self.scripts_exist(view, changes, reply),
            ScriptCommand::ScriptFlush => self.flush_scripts(view, changes, reply),
            ScriptCommand::ScriptLoad => self.load_script(view, changes, reply),
        }
    }
}

impl Job for ScriptRequest<'_> {
    type Effect = CacheChanges;

    fn writes(&self) -> bool {
        self.writes.get()
    }

    fn start_writing(&self) {
        self.writes.set(true);
    }

    fn only_deletes(&self) -> bool {
        use ScriptCommand::{FunctionDelete, FunctionFlush, ScriptFlush};
        matches!(self.id, FunctionDelete | FunctionFlush | ScriptFlush)
    }

    fn only_wipes(&self) -> bool {
        matches!(self.id, ScriptCommand::FunctionFlush | ScriptCommand::ScriptFlush)
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.command.keys(&self.args, |key| lock_set.add_hash(key.hashed().hash()));
        lock_set
    }

    fn values(&self, visit: &mut dyn FnMut(&[u8])) {
        show_values(self.command, || self.args.words_from(0), visit);
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.command.stored_keys(&self.args, visit);
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Result<CacheChanges, Interrupted> {
        let mut changes = CacheChanges::default();
        self.run_in_block(self.writes(), view, &mut changes, reply, &mut attempt.inner)?;
        Ok(changes)
    }
}
