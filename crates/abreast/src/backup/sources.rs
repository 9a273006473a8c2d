//! Which node a follower fetches the log from, and when it gives up.
//!
//! It stays with one node until that fails or is stale, and then asks the others in turn. It waits for
//! as long as it takes for a cluster that has gone down. It gives up only on *refusals*, which asking
//! again will not change: a trimmed log, another history, another cluster, or a wrong password.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use abreast_cluster::{CannotFollow, LogPiece, LogWriter};
use anyhow::bail;
use redis::{Connection, ErrorKind, RedisError, RedisResult};

use crate::access::{Access, explain};
use crate::migrate::report;

/// A node that is silent for so long may have been replaced, so the others are asked.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long no node may give the log before the user is told.
const MENTION_AFTER: Duration = Duration::from_secs(5);
/// How long the nodes that are away are waited for, if others refuse or none has answered yet.
const PATIENCE: Duration = Duration::from_secs(20);

pub(super) struct Sources {
    access: Access,
    /// The first is the one in use.
    addresses: VecDeque<String>,
    connection: Option<Connection>,
    /// Whether any member of the cluster has answered yet.
    has_begun: bool,
    /// Why each node failed, and since when, if none has served since then.
    failures: BTreeMap<String, Failure>,
    failing_since: Option<Instant>,
    was_mentioned: bool,
}

struct Failure {
    why: String,
    is_refusal: bool,
}

impl Sources {
    /// Starts with `address`. The `others` are those that an earlier run has heard of.
    pub(super) fn new(access: Access, address: &str, others: &[String]) -> Self {
        let others = others.iter().filter(|other| *other != address).cloned();
        let addresses = [address.to_owned()].into_iter().chain(others).collect();
        let (connection, has_begun, failures, failing_since, was_mentioned) = Default::default();
        Self { access, addresses, connection, has_begun, failures, failing_since, was_mentioned }
    }

    /// The node in use.
    pub(super) fn address(&self) -> &str {
        &self.addresses[0]
    }

    /// Asks one node for what follows the `writer`'s log. None if another node is to be asked.
    pub(super) fn fetch(&mut self, writer: &LogWriter) -> anyhow::Result<Option<LogPiece>> {
        for address in writer.addresses() {
            if !self.addresses.contains(address) {
                self.addresses.push_back(address.clone());
            }
        }
        let piece = match self.ask(writer) {
            Ok(piece) => piece,
            Err(failure) => return self.move_on(failure).map(|()| None),
        };
        if piece.is_last() && !piece.is_fresh {
            self.move_on(Failure { why: "it is behind".to_owned(), is_refusal: false })?;
        } else {
            (self.failures, self.failing_since) = Default::default();
            if std::mem::take(&mut self.was_mentioned) {
                report::note(format!("Following {} again.", self.addresses[0]));
            }
        }
        Ok(Some(piece))
    }

    fn ask(&mut self, writer: &LogWriter) -> Result<LogPiece, Failure> {
        let bytes = self.request(writer).map_err(|error| Failure {
            is_refusal: self.is_refusal(&error),
            why: explain(error).to_string(),
        })?;
        let damaged = || Failure { why: "its answer is damaged".to_owned(), is_refusal: false };
        let piece = LogPiece::decode(bytes).ok_or_else(damaged)?;
        let checked = writer.check(&piece);
        self.has_begun |= checked != Err(CannotFollow::OtherCluster);
        checked.map_err(|why| Failure { why: why.to_string(), is_refusal: true })?;
        Ok(piece)
    }

    fn request(&mut self, writer: &LogWriter) -> RedisResult<Vec<u8>> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => {
                let mut connection = self.access.open(&self.addresses[0], Some(ANSWER_WITHIN))?;
                self.access.sign_in(&mut connection)?;
                none.insert(connection)
            }
        };
        let after =
            writer.end().map(|end| serde_json::to_string(&end).expect("it is plain numbers"));
        redis::cmd("ABREAST").arg("BACKUP-LOG").arg(after).query(connection)
    }

    fn is_refusal(&self, error: &RedisError) -> bool {
        match error.code() {
            Some("NOAUTH" | "WRONGPASS" | "NOPERM") => true,
            Some("LOADING" | "TRYAGAIN") => false,
            _ if error.kind() == ErrorKind::AuthenticationFailed => true,
            // At the start anything else is a mistake in the command, unless a member is merely down.
            _ => !self.has_begun && (!error.is_io_error() || self.addresses.len() == 1),
        }
    }

    /// Turns to the next node, or fails if that is of no use.
    fn move_on(&mut self, failure: Failure) -> anyhow::Result<()> {
        // The address that the user gave must be right, though its node need not have the most log.
        let is_mistake = !self.has_begun && self.failures.is_empty();
        self.failures.insert(self.addresses[0].clone(), failure);
        self.addresses.rotate_left(1);
        self.connection = None;
        let waited = self.failing_since.get_or_insert_with(Instant::now).elapsed();
        let refusals = self.failures.values().filter(|failure| failure.is_refusal).count();
        let lines = self.failures.iter().map(|(address, it)| format!("\n  {address}: {}", it.why));
        if refusals > 0 && (is_mistake || refusals == self.addresses.len())
            || waited > PATIENCE && (refusals > 0 || !self.has_begun)
        {
            bail!(
                "cannot follow the log. The backup keeps all that it had.{}",
                String::from_iter(lines)
            );
        }
        if waited > MENTION_AFTER && !std::mem::replace(&mut self.was_mentioned, true) {
            report::note(format!("Waiting for the cluster:{}", String::from_iter(lines)));
        }
        std::thread::sleep(RETRY_INTERVAL);
        Ok(())
    }
}
