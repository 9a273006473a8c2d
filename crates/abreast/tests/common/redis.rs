//! A real `redis-server` beside a cluster.

use std::path::{Path, PathBuf};

use abreast_test_redis::RedisServer;

use super::{Cluster, Connection, eventually};

/// Dropping it kills it.
pub struct Redis {
    pub address: std::net::SocketAddr,
    server: RedisServer,
}

impl Redis {
    /// Starts it on the client port of a `node` that the cluster does not have, with the data of `file`.
    pub fn start(cluster: &Cluster, node: usize, file: Option<&Path>, options: &[&str]) -> Self {
        let address = cluster.ports.client(node);
        let mut own = format!("--port {} --repl-diskless-sync-delay 0", address.port());
        if !RedisServer::version().contains("v=6.") {
            own += " --enable-debug-command yes";
        }
        let options = own.split(' ').chain(options.iter().copied());
        let server = RedisServer::start(options, file).expect("Redis starts");
        eventually("Redis has loaded its data", || {
            // This panics if Redis has refused the file and ended.
            drop(server.connect());
            let reply = Connection::open(address).ok()?.try_ask("PING").ok()?;
            (reply.code() != "LOADING").then_some(())
        });
        Self { address, server }
    }

    pub fn connect(&self) -> Connection {
        Connection::open(self.address).unwrap()
    }

    pub fn url(&self) -> String {
        format!("redis://{}", self.address)
    }

    /// Has it write its RDB file, and gives that file's path.
    pub fn save(&self) -> PathBuf {
        assert_eq!(self.connect().ask("SAVE"), "OK");
        self.server.snapshot()
    }
}
