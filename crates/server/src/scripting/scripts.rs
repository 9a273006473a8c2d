//! `EVAL`, `EVALSHA` and `SCRIPT`.
//!
//! A node caches the scripts that it has run. `SCRIPT LOAD` also puts its script into the system table
//! [`SCRIPTS`], so that `EVALSHA` finds it on every node and after a failover. The table has:
//!
//! | field | value |
//! | --- | --- |
//! | `s`, a digest | the script |
//! | `q`, a number of 8 bytes | the digest of the script that was loaded as that number |
//! | `n` | the oldest number in use, the next number, and the table's size, as varints |

use std::sync::Arc;

use abreast_commands::{ScriptCommand, ScriptKind};
use abreast_log::varint;
use abreast_resp::Reply;
use abreast_script::{Arguments, Script, Sha};
use abreast_store::Versioned;
use abreast_view::{ByName, Interrupted, SCRIPTS};

use super::host::Calls;
use super::{Outcome, ScriptRequest, peek};

/// Beyond this the scripts that were loaded first are dropped from the table.
const MAX_TABLE_BYTES: u64 = 8 << 20;
/// What a script counts as, besides its text.
const ENTRY_BYTES: u64 = 256;
const COUNTS: &[u8] = b"n";
const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";

fn source_field(sha: &[u8]) -> Vec<u8> {
    [b"s", sha].concat()
}

fn queue_field(number: u64) -> Vec<u8> {
    [&b"q"[..], &number.to_be_bytes()].concat()
}

/// Adds a script that the table lacks.
fn store(view: &mut dyn Versioned, script: &Script) -> Result<(), Interrupted> {
    let (mut value, mut source) = (Vec::new(), Vec::new());
    view.get(SCRIPTS, COUNTS, &mut value)?;
    let rest = &mut &value[..];
    let [mut oldest, next, mut bytes] = [(); 3].map(|()| varint::take(rest).unwrap_or(0));
    bytes += ENTRY_BYTES + script.source().len() as u64;
    while bytes > MAX_TABLE_BYTES && view.get(SCRIPTS, &queue_field(oldest), &mut value)? {
        view.get(SCRIPTS, &source_field(&value), &mut source)?;
        view.delete(SCRIPTS, &source_field(&value));
        view.delete(SCRIPTS, &queue_field(oldest));
        (oldest, bytes) = (oldest + 1, bytes - ENTRY_BYTES - source.len() as u64);
    }
    view.put(SCRIPTS, &source_field(&script.sha().0), script.source());
    view.put(SCRIPTS, &queue_field(next), &script.sha().0);
    value.clear();
    [oldest, next + 1, bytes].into_iter().for_each(|number| varint::put(&mut value, number));
    view.put(SCRIPTS, COUNTS, &value);
    Ok(())
}

impl ScriptRequest<'_> {
    /// The script with this text, which is cached if it compiles.
    fn compile(&self, source: &[u8], view: &mut dyn Versioned) -> Outcome<Arc<Script>> {
        let (sha, cache) = (Sha::of(source), &self.node().scripts);
        if let Some(script) = cache.get(sha) {
            return Ok(script);
        }
        let script = Script::new(sha, source)?;
        abreast_script::compile(&script, &mut Calls::new(self, view, &script, ScriptKind::Script))?;
        Ok(cache.insert(script))
    }

    /// The script with this digest, from the cache or else from the table.
    fn find(&self, hex: &[u8], view: &mut dyn Versioned) -> Outcome<Option<Arc<Script>>> {
        let (Some(sha), cache) = (Sha::parse(hex), &self.node().scripts) else { return Ok(None) };
        let (cached, mut source) = (cache.get(sha), Vec::new());
        if cached.is_some() || !peek(view, SCRIPTS, &source_field(&sha.0), &mut source)? {
            return Ok(cached);
        }
        Ok(Some(cache.insert(Script::new(sha, &source)?)))
    }

    pub(super) fn eval(
        &self,
        arguments: Arguments<'_>,
        read_only: bool,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        let script = match self.script.get() {
            Some(script) => script,
            None => {
                let script = match self.id {
                    ScriptCommand::Eval { .. } => self.compile(self.args[1], view)?,
                    _ => self.find(self.args[1], view)?.ok_or(NO_SCRIPT)?,
                };
                self.script.get_or_init(|| script)
            }
        };
        let calls = Calls::new(self, view, script, ScriptKind::Script);
        let mut calls = calls.with_flags(script.flags(), read_only)?;
        Ok(abreast_script::eval(script, arguments, &mut calls, reply)?)
    }

    /// On a backup, or from a user who may not write, it reaches only this node's cache.
    pub(super) fn load_script(&self, view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Outcome {
        let script = self.compile(self.args[2], view)?;
        if self.can_write() {
            view.declare_name(SCRIPTS)?;
            if !view.get(SCRIPTS, &source_field(&script.sha().0), &mut Vec::new())? {
                self.require_write()?;
                store(view, &script)?;
            }
        }
        reply.bulk(script.sha().to_string());
        Ok(())
    }

    pub(super) fn scripts_exist(&self, view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Outcome {
        reply.array(self.args.len() - 2);
        for hex in &self.args[2..] {
            reply.integer(self.find(hex, view)?.is_some().into());
        }
        Ok(())
    }

    /// Other nodes keep what they have cached, as Redis's replicas do.
    pub(super) fn flush_scripts(&self, view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Outcome {
        if !self.has_only_flush_mode() {
            return Err("ERR SCRIPT FLUSH only support SYNC|ASYNC option".into());
        }
        view.declare_name(SCRIPTS)?;
        if self.node_state.is_primary && view.get(SCRIPTS, COUNTS, &mut Vec::new())? {
            self.require_write()?;
            view.clear_members(SCRIPTS);
        }
        self.node().scripts.clear();
        reply.ok();
        Ok(())
    }
}
