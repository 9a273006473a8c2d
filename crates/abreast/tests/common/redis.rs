//! A real `redis-server` beside a cluster.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use super::{Cluster, Connection, eventually};

/// Dropping it kills it.
pub struct Redis {
    pub address: std::net::SocketAddr,
    process: Child,
    dir: TempDir,
}

impl Redis {
    /// Starts it on the client port of a `node` that the cluster does not have, with the data of `file`.
    /// `REDIS_SERVER` names another program, such as another version.
    pub fn start(cluster: &Cluster, node: usize, file: Option<&Path>, options: &[&str]) -> Self {
        let (address, dir) = (cluster.ports.client(node), TempDir::new().unwrap());
        file.map(|file| std::fs::copy(file, dir.path().join("dump.rdb")).unwrap());
        let mut command =
            Command::new(std::env::var("REDIS_SERVER").unwrap_or("redis-server".into()));
        let version = Command::new(command.get_program()).arg("--version").output();
        let version =
            String::from_utf8(version.expect("redis-server is installed").stdout).unwrap();
        command.args(["--bind", "127.0.0.1", "--port", &address.port().to_string(), "--save", ""]);
        command.args(["--repl-diskless-sync-delay", "0"]).args(options);
        if !version.contains("v=6.") {
            command.args(["--enable-debug-command", "yes"]);
        }
        let process = command.current_dir(dir.path()).stdout(Stdio::null()).spawn().unwrap();
        let mut redis = Self { address, process, dir };
        eventually("Redis has loaded its data", || {
            assert_eq!(redis.process.try_wait().unwrap(), None, "Redis has ended");
            let reply = Connection::open(address).ok()?.try_ask("PING").ok()?;
            (reply.code() != "LOADING").then_some(())
        });
        redis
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
        self.dir.path().join("dump.rdb")
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
