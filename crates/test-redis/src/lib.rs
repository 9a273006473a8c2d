//! A real `redis-server`, for tests that compare with it, copy from it or load it.
//!
//! The variable `REDIS_SERVER` names another program to run, such as another version.

use std::ffi::{OsStr, OsString};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

const SOCKET: &str = "socket";
const SNAPSHOT: &str = "dump.rdb";
const START_LIMIT: Duration = Duration::from_secs(60);

fn program() -> OsString {
    std::env::var_os("REDIS_SERVER").unwrap_or("redis-server".into())
}

/// A running server, with a folder of its own. Dropping it kills the server and deletes the folder.
pub struct RedisServer {
    process: Child,
    dir: TempDir,
}

impl RedisServer {
    /// What the program prints for `--version`.
    pub fn version() -> String {
        let output = Command::new(program()).arg("--version").output();
        String::from_utf8(output.expect("redis-server is installed").stdout).unwrap()
    }

    /// Starts a server with the data of an RDB `snapshot`, and waits until it listens. It has a TCP
    /// port, on loopback, only if `options` name one. None if it exits, as when that port is taken.
    pub fn start(
        options: impl IntoIterator<Item: AsRef<OsStr>>,
        snapshot: Option<&Path>,
    ) -> Option<Self> {
        let dir = TempDir::new().unwrap();
        if let Some(snapshot) = snapshot {
            std::fs::copy(snapshot, dir.path().join(SNAPSHOT)).unwrap();
        }
        let mut command = Command::new(program());
        command.args(["--bind", "127.0.0.1", "--port", "0", "--unixsocket", SOCKET, "--save", ""]);
        command.args(options).current_dir(&dir).stdout(Stdio::null());
        // `SORT … ALPHA` goes by the locale.
        command.env("LC_ALL", "C");
        let mut server = Self { process: command.spawn().expect("redis-server is installed"), dir };
        let started = Instant::now();
        // It opens its Unix socket after its ports.
        while UnixStream::connect(server.dir.path().join(SOCKET)).is_err() {
            if server.process.try_wait().unwrap().is_some() {
                return None;
            }
            assert!(started.elapsed() < START_LIMIT, "redis-server does not listen");
            std::thread::sleep(Duration::from_millis(10));
        }
        Some(server)
    }

    /// A new connection to its Unix socket.
    pub fn connect(&self) -> UnixStream {
        UnixStream::connect(self.dir.path().join(SOCKET)).expect("redis-server is running")
    }

    /// Where `SAVE` writes.
    pub fn snapshot(&self) -> PathBuf {
        self.dir.path().join(SNAPSHOT)
    }
}

impl Drop for RedisServer {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
