//! `REPLCONF` and `SYNC`: as much of Redis's replication protocol as `redis-cli --rdb` uses.

use std::sync::Arc;

use abreast_commands::keyword;

use super::{Handled, Session};
use crate::commands::export::Export;
use crate::errors;
use crate::pause::Pause;

const NO_REPLICAS: &str =
    "ERR this server takes no Redis replicas: for a snapshot, send REPLCONF rdb-only 1 before SYNC";

/// How far a connection has come in asking for a snapshot.
pub(super) enum SyncState {
    Unused,
    /// The client has said that it wants no commands after it. A replica would ask again and again.
    RdbOnly,
    /// The connection carries nothing else, and closes afterwards.
    Sending(Arc<Export>),
}

impl Session {
    pub(super) fn replconf(&mut self, options: &[&[u8]]) -> Handled {
        for option in options.chunks(2) {
            match (&keyword(option[0])[..], option.get(1).copied()) {
                (_, None) => return self.error(errors::SYNTAX),
                (b"rdb-only", Some(b"1")) => self.sync = SyncState::RdbOnly,
                (b"capa" | b"version", _) => {}
                _ => return self.error("ERR REPLCONF takes only capa, version and rdb-only 1"),
            }
        }
        self.ok()
    }

    pub(super) fn begin_sync(&mut self) -> Handled {
        let SyncState::RdbOnly = self.sync else { return self.error(NO_REPLICAS) };
        match Export::start(self.client.server.node.clone()) {
            Ok(export) => {
                self.sync = SyncState::Sending(Arc::clone(&export));
                Err(Pause::AdminTask(export.next_bytes()))
            }
            Err(error) => self.error(error),
        }
    }

    /// What a connection that is sending a snapshot waits for.
    #[inline]
    pub(super) fn continue_sync(&self) -> Option<Pause> {
        let SyncState::Sending(export) = &self.sync else { return None };
        Some(if self.output.backlog() > 0 {
            Pause::Output
        } else if export.is_over() {
            Pause::Close
        } else {
            Pause::AdminTask(Arc::clone(export).next_bytes())
        })
    }
}
