//! `EVAL`, `EVALSHA` and `SCRIPT`.
//!
//! A node caches the scripts that it has run. `SCRIPT LOAD` also puts its script into
//! [a system table](loaded), so that `EVALSHA` finds it on every node and after a failover.
//!
//! The cache is no part of the store, and two rules make it act like one. An attempt only gathers its
//! [`CacheChanges`], which are made if it succeeds. And on the primary a cached script counts only until
//! the table's [generation](loaded::generation) moves on, so a flush takes effect at its position.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use abreast_commands::{ScriptCommand, ScriptKind};
use abreast_resp::Reply;
use abreast_script::{Arguments, Cache, Script, Sha};
use abreast_store::Versioned;

use super::host::Calls;
use super::loaded::{self, Queue};
use super::{Outcome, ScriptRequest, Scripting};
use crate::stats::inner::Inner;

const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";

/// What an attempt at a job does to the node's cache of scripts. Its own later commands see it at once.
#[derive(Default)]
pub(crate) struct CacheChanges {
    /// It is a backup's, and has flushed the cache alone.
    has_flushed: bool,
    /// The generation that it has begun, or 0.
    generation: u64,
    /// What it has added, since any flush.
    added: Option<Box<Cache>>,
}

impl CacheChanges {
    pub(crate) fn apply(self, node: &Scripting) {
        if self.generation > 0 {
            node.last_flush.fetch_max(self.generation, SeqCst);
        }
        if self.has_flushed {
            node.scripts.clear();
        }
        if let Some(added) = self.added {
            node.scripts.absorb(*added);
        }
    }
}

impl ScriptRequest<'_> {
    /// The cached script with this digest, or else the one that `make` gives, which is then cached.
    fn cached_or(
        &self,
        sha: Sha,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        make: impl FnOnce(&mut dyn Versioned) -> Outcome<Option<Script>>,
    ) -> Outcome<Option<Arc<Script>>> {
        let generation = loaded::generation(view)?;
        let of_node = (!changes.has_flushed).then_some(&self.node().scripts);
        let mut caches = changes.added.as_deref().into_iter().chain(of_node);
        if let Some(script) = caches.find_map(|cache| cache.get(sha, generation)) {
            return Ok(Some(script));
        }
        Ok(make(view)?
            .map(|it| changes.added.get_or_insert_default().insert(it.into(), generation)))
    }

    /// The script with this text, if it compiles.
    fn compile(
        &self,
        source: &[u8],
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
    ) -> Outcome<Arc<Script>> {
        let sha = Sha::of(source);
        let script = self.cached_or(sha, view, changes, |view| {
            let script = Script::new(sha, source)?;
            Calls::new(self, view, &script, ScriptKind::Script)
                .host(|calls| abreast_script::compile(&script, calls))?;
            Ok(Some(script))
        })?;
        Ok(script.expect("it has been made"))
    }

    /// The script with this digest, from the cache or else from the table.
    fn find(
        &self,
        hex: &[u8],
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
    ) -> Outcome<Option<Arc<Script>>> {
        let Some(sha) = Sha::parse(hex) else { return Ok(None) };
        // A backup keeps its copies through another node's flushes, as Redis's replicas do.
        if !self.node_state.is_primary
            && !changes.has_flushed
            && let Some(script) = self.node().scripts.get(sha, self.node().last_flush.load(SeqCst))
        {
            return Ok(Some(script));
        }
        self.cached_or(sha, view, changes, |view| {
            loaded::source(view, sha)?.map(|source| Script::new(sha, &source)).transpose()
        })
    }

    pub(super) fn eval(
        &self,
        arguments: Arguments<'_>,
        read_only: bool,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        reply: &mut Reply<'_>,
        inner: &mut Inner,
    ) -> Outcome {
        let script = match self.id {
            ScriptCommand::Eval { .. } => self.compile(self.args[1], view, changes)?,
            _ => self.find(self.args[1], view, changes)?.ok_or(NO_SCRIPT)?,
        };
        let new_writers = changes.added.is_some().then_some(&self.node().new_writers);
        if new_writers.is_some_and(|it| it.contains(script.sha())) {
            script.note_write();
        }
        let calls = Calls::new(self, view, &script, ScriptKind::Script).noted_in(inner);
        let calls = calls.with_flags(script.flags(), read_only)?;
        let ran = calls.host(|calls| abreast_script::eval(&script, arguments, calls, reply));
        new_writers.filter(|_| script.has_written()).inspect(|it| it.add(script.sha()));
        Ok(ran?)
    }

    /// On a backup, or from a user who may not write, it reaches only this node's cache.
    pub(super) fn load_script(
        &self,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        let script = self.compile(self.args[2], view, changes)?;
        if self.can_write() {
            let mut queue = Queue::open(view)?;
            // Clients load their scripts as they connect, so a full disk must not refuse that.
            let is_in_place = match self.node_state.is_full {
                true => queue.has(script.sha())?,
                false => queue.ends_with(script.sha())?,
            };
            if !is_in_place {
                self.require_write()?;
                queue.load(&script)?;
            }
        }
        reply.bulk(script.sha().to_string());
        Ok(())
    }

    pub(super) fn scripts_exist(
        &self,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        reply.array(self.args.len() - 2);
        for hex in &self.args[2..] {
            reply.integer(self.find(hex, view, changes)?.is_some().into());
        }
        Ok(())
    }

    /// On a backup it reaches only this node's cache.
    pub(super) fn flush_scripts(
        &self,
        view: &mut dyn Versioned,
        changes: &mut CacheChanges,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        if !self.has_only_flush_mode() {
            return Err("ERR SCRIPT FLUSH only support SYNC|ASYNC option".into());
        }
        if self.node_state.is_primary {
            self.require_write()?;
            changes.generation = loaded::flush(view, self.node().scripts.latest_generation())?;
        } else {
            (changes.has_flushed, changes.added) = (true, None);
        }
        reply.ok();
        Ok(())
    }
}
