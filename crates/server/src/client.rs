//! What the node remembers of a connection's client.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use abreast_log::Position;
use abreast_resp::Protocol;
use abreast_security::Role;

use crate::Server;
use crate::sentinel::Port;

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
    pub(crate) address: SocketAddr,
    pub(crate) id: u64,
    pub(crate) name: Vec<u8>,
    pub(crate) channels: BTreeSet<Vec<u8>>,
}

impl Drop for Client {
    fn drop(&mut self) {
        self.server.clients.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Client {
    pub(crate) fn new(server: Arc<Server>, address: SocketAddr, port: Port) -> Self {
        server.clients.fetch_add(1, Ordering::Relaxed);
        let id = server.clients_ever.fetch_add(1, Ordering::Relaxed) + 1;
        let (protocol, failures, name, channels) = Default::default();
        let (position, role) = (Some(Position::ZERO), server.users.anonymous());
        Self {
            max_delay: server.max_delay,
            server,
            port,
            protocol,
            position,
            role,
            failures,
            address,
            id,
            name,
            channels,
        }
    }

    pub(crate) fn reset(&mut self) {
        (self.protocol, self.name, self.channels) = Default::default();
        (self.role, self.max_delay) = (self.server.users.anonymous(), self.server.max_delay);
    }
}
