//! Sockets: accepting clients, and the threads that serve their connections.

pub(crate) mod coalesce;
pub(crate) mod commit_watch;
pub(crate) mod connection;
pub(crate) mod handshake;
pub(crate) mod worker;
