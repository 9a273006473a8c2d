//! What the node remembers of a connection's client.

use std::sync::Arc;
use std::time::Duration;

use abreast_log::Position;
use abreast_resp::Protocol;
use abreast_security::{DEFAULT_USER, Role};

use crate::Server;
use crate::registry::Entry;
use crate::sentinel::Port;
use crate::subscriptions::Subscriptions;

/// The longest name that a connection can make the node remember.
pub(crate) const MAX_NAME_BYTES: usize = 1024;

/// Who is on a connection, and what they have chosen.
pub(crate) struct Client {
    pub(crate) server: Arc<Server>,
    pub(crate) port: Port,
    pub(crate) protocol: Protocol,
    /// Where the last data command ran. None if that is a position that may never commit.
    pub(crate) position: Option<Position>,
    /// None until the client has signed in.
    pub(crate) role: Option<Role>,
    /// How many wrong passwords it has given.
    pub(crate) failures: u8,
    /// How long the node may be behind with its requests before it refuses them. None is for ever.
    pub(crate) max_delay: Option<Duration>,
    /// Its id, address and names, as `CLIENT LIST` shows them.
    pub(crate) entry: Arc<Entry>,
    pub(crate) subscriptions: Subscriptions,
    /// It has matched its own `CLIENT KILL`, whose reply is its last.
    pub(crate) killed_itself: bool,
}

impl Drop for Client {
    fn drop(&mut self) {
        self.server.clients.remove(self.entry.id);
    }
}

impl Client {
    pub(crate) fn new(server: Arc<Server>, entry: Arc<Entry>, port: Port) -> Self {
        let (protocol, failures, subscriptions, killed_itself) = Default::default();
        let (position, role) = (Some(Position::ZERO), server.users.anonymous());
        Self {
            max_delay: server.max_delay,
            server,
            port,
            protocol,
            position,
            role,
            failures,
            entry,
            subscriptions,
            killed_itself,
        }
    }

    pub(crate) fn reset(&mut self) {
        (self.protocol, self.subscriptions) = Default::default();
        (self.role, self.max_delay) = (self.server.users.anonymous(), self.server.max_delay);
        let mut details = self.entry.details.lock();
        (details.name, details.user) = (String::new(), DEFAULT_USER.to_owned());
    }

    pub(crate) fn is_subscribed(&self) -> bool {
        self.subscriptions.count() > 0
    }
}
