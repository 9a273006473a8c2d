//! Which node a follower fetches the log from, and when it gives up.
//!
//! It stays with one node until that fails, is stale or gives the log too slowly, and then asks the
//! others in turn. It waits for as long as it takes for a cluster that has gone down. It gives up only on
//! *refusals*, which asking again will not change: a trimmed log, another history, another cluster, a
//! wrong password, or a certificate that it does not trust.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use abreast_cluster::{BackupError, CannotFollow, LogPiece, LogWriter, TimeOfDay};
use anyhow::{anyhow, bail};
use redis::{Connection, ErrorKind, RedisError, RedisResult};

use super::pace::Pace;
use crate::access::{Access, despite_pauses, explain, io_kind};
use crate::migrate::report;
use crate::target::WatchedAccess;

/// A node that is silent for so long may have been replaced, so the others are asked.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long no node may give the log before the user is told.
const MENTION_AFTER: Duration = Duration::from_secs(5);
/// How long the nodes that are away are waited for, if others refuse.
const PATIENCE: Duration = Duration::from_secs(20);

pub(super) struct Sources<'a> {
    access: WatchedAccess<'a>,
    /// The first is the one in use.
    addresses: VecDeque<String>,
    /// Those that the cluster no longer lists. They may be another's by now, so their refusals do not count.
    former: BTreeSet<String>,
    connection: Option<Connection>,
    /// It looks for another node that answers, and gives its address.
    scout: Option<JoinHandle<Option<(String, Connection)>>>,
    /// Whether any member of the cluster has answered yet.
    has_begun: bool,
    /// Whether an earlier run has reached the cluster, so that nodes which do not answer are merely down.
    is_resumed: bool,
    /// Why and when each node last failed, and when the first did, if none has given any log since then.
    failures: BTreeMap<String, (Failure, Instant)>,
    failing_since: Option<Instant>,
    pace: Pace,
    /// What the user was last told, unless the follower has caught up since.
    mentioned: Option<Trouble>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trouble {
    Waiting,
    Behind,
}

struct Failure {
    why: String,
    is_refusal: bool,
}

impl<'a> Sources<'a> {
    /// Starts with `address`. The `others` are those that an earlier run has heard of.
    pub(super) fn new(access: WatchedAccess<'a>, address: &str, others: &[String]) -> Self {
        let rest = others.iter().filter(|other| *other != address).cloned();
        Self {
            access,
            addresses: [address.to_owned()].into_iter().chain(rest).collect(),
            former: BTreeSet::new(),
            connection: None,
            scout: None,
            has_begun: false,
            is_resumed: !others.is_empty(),
            failures: BTreeMap::new(),
            failing_since: None,
            pace: Pace::new(Instant::now()),
            mentioned: None,
        }
    }

    /// The node in use, and what it takes to reach it.
    pub(super) fn node(&mut self) -> (Access, String) {
        (self.access.current().clone(), self.addresses[0].clone())
    }

    /// Whether what has been fetched has every write that had been acknowledged by `moment`.
    pub(super) fn has_reached(&self, moment: Instant) -> bool {
        self.pace.has_reached(moment)
    }

    /// Asks one node for what follows the `writer`'s log, and appends it. Says whether that was all there is.
    pub(super) fn fetch(&mut self, writer: &mut LogWriter) -> anyhow::Result<bool> {
        self.learn(writer.addresses());
        let asked_at = Instant::now();
        let piece = match self.ask(writer) {
            Ok(piece) => piece,
            Err(failure) => return self.move_on(failure).map(|()| false),
        };
        self.former.extend(writer.addresses().iter().cloned());
        writer.append(&piece).map_err(cannot_write)?;
        self.former.retain(|it| !writer.addresses().contains(it));
        let behind = || Failure { why: "it is behind".to_owned(), is_refusal: false };
        let (now, Some(end)) = (Instant::now(), writer.end()) else {
            return self.move_on(behind()).map(|()| false);
        };
        if let Some((position, lag)) = piece.goal {
            self.pace.note_goal(position.0, asked_at - lag);
        }
        let is_slow = self.pace.note_piece(now, end.position.0, end.time_ms);
        let has_helped = piece.is_last() || !piece.is_empty();
        if has_helped {
            self.forget_failures();
            if !self.pace.is_behind(now) {
                self.mentioned
                    .take()
                    .inspect(|_| report::note(format!("Following {} again.", self.addresses[0])));
            } else if self.mentioned.replace(Trouble::Behind) != Some(Trouble::Behind) {
                report::note(format!("The backup is behind: it ends at {}.", TimeOfDay::of(end)));
            }
        }
        if !has_helped || !piece.is_fresh {
            self.move_on(behind())?;
        } else if piece.is_last() {
            self.scout = None;
        } else {
            self.look_for_quicker_node(is_slow);
        }
        Ok(piece.is_last())
    }

    fn learn(&mut self, addresses: &[String]) {
        for address in addresses {
            if !self.addresses.contains(address) {
                self.addresses.push_back(address.clone());
            }
        }
    }

    /// It may be the follower's own link that `is_slow`. So the node stays in use until another has let
    /// it in, and is the next to be asked after that one.
    fn look_for_quicker_node(&mut self, is_slow: bool) {
        let scout = self.scout.take_if(|scout| scout.is_finished());
        if let Some((address, connection)) = scout.and_then(|scout| scout.join().ok()?) {
            self.addresses.retain(|other| *other != address);
            self.addresses.push_front(address);
            self.connection = Some(connection);
            self.pace.change_node();
        } else if is_slow && self.scout.is_none() {
            let (access, others) =
                (self.access.current().clone(), self.addresses.clone().into_iter().skip(1));
            let reach =
                move |address: String| Some((address.clone(), connect(&access, &address).ok()?));
            self.scout = Some(std::thread::spawn(|| others.rev().find_map(reach)));
        }
    }

    /// Gives every node another chance.
    pub(super) fn forget_failures(&mut self) {
        (self.failures, self.failing_since) = Default::default();
    }

    /// Why each node has failed, if none has given any log for so long, and each has been asked since.
    pub(super) fn outage(&self, length: Duration) -> Option<String> {
        let deadline = self.failing_since? + length;
        let late = self.failures.values().filter(|(_, at)| *at > deadline);
        (late.count() == self.addresses.len()).then(|| self.list_failures())
    }

    fn list_failures(&self) -> String {
        self.failures
            .iter()
            .map(|(address, (it, _))| format!("\n  {address}: {}", it.why))
            .collect()
    }

    fn ask(&mut self, writer: &LogWriter) -> Result<LogPiece, Failure> {
        let bytes = self.request(writer).map_err(|error| Failure {
            is_refusal: self.is_refusal(&error),
            why: explain(error).to_string(),
        })?;
        let damaged = || Failure { why: "its answer is damaged".to_owned(), is_refusal: false };
        let piece = LogPiece::decode(bytes).ok_or_else(damaged)?;
        let checked = writer.check(&piece);
        if checked != Err(CannotFollow::OtherCluster) {
            self.has_begun = true;
            if !writer.addresses().is_empty() {
                // The node may be stale, and they count only once a fresh one has listed them.
                self.former.extend(
                    piece.addresses.iter().filter(|it| !self.addresses.contains(it)).cloned(),
                );
            }
            self.learn(&piece.addresses);
        }
        checked.map_err(|why| Failure { why: why.to_string(), is_refusal: true })?;
        Ok(piece)
    }

    fn request(&mut self, writer: &LogWriter) -> RedisResult<Vec<u8>> {
        let access = self.access.current();
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(connect(access, &self.addresses[0])?),
        };
        let after =
            writer.end().map(|end| serde_json::to_string(&end).expect("it is plain numbers"));
        despite_pauses(|| redis::cmd("ABREAST").arg("BACKUP-LOG").arg(&after).query(connection))
    }

    fn is_refusal(&self, error: &RedisError) -> bool {
        match error.code() {
            Some("NOAUTH" | "WRONGPASS" | "NOPERM") => true,
            Some("LOADING" | "TRYAGAIN") => false,
            _ if error.kind() == ErrorKind::AuthenticationFailed => true,
            // That is how TLS reports a certificate that it rejects, or a port that does not speak it.
            _ if io_kind(error) == Some(io::ErrorKind::InvalidData) => true,
            _ if self.is_resumed => !self.has_begun && error.kind() == ErrorKind::ParseError,
            // At the start anything else is a mistake in the command, such as a wrong address.
            _ => !self.has_begun,
        }
    }

    /// Turns to the next node, or fails if that is of no use.
    fn move_on(&mut self, mut failure: Failure) -> anyhow::Result<()> {
        failure.is_refusal &= !self.former.contains(&self.addresses[0]);
        // The address that the user gave must be right, though its node need not have the most log.
        let is_mistake = !self.has_begun && self.failures.is_empty();
        self.failures.insert(self.addresses[0].clone(), (failure, Instant::now()));
        self.addresses.rotate_left(1);
        (self.connection, self.scout) = (None, None);
        self.pace.change_node();
        let waited = self.failing_since.get_or_insert_with(Instant::now).elapsed();
        let refusals = self.failures.values().filter(|(it, _)| it.is_refusal).count();
        if refusals > 0 && (is_mistake || refusals == self.addresses.len() || waited > PATIENCE) {
            bail!(
                "cannot follow the log. The backup keeps all that it had.{}",
                self.list_failures()
            );
        }
        if waited > MENTION_AFTER
            && self.mentioned.replace(Trouble::Waiting) != Some(Trouble::Waiting)
        {
            report::note(format!("Waiting for the cluster:{}", self.list_failures()));
        }
        std::thread::sleep(RETRY_INTERVAL);
        Ok(())
    }
}

/// Explains an error of the [`LogWriter`].
pub(super) fn cannot_write(error: BackupError) -> anyhow::Error {
    match error {
        BackupError::Damaged(_) => error.into(),
        _ => anyhow!(error).context("cannot add to the backup, which keeps all that it had"),
    }
}

fn connect(access: &Access, address: &str) -> RedisResult<Connection> {
    let mut connection = access.open(address, Some(ANSWER_WITHIN))?;
    access.sign_in(&mut connection).map(|()| connection)
}
