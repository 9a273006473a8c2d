//! Passwords, peers, TLS, limits and configuration, on real processes.

#[path = "../common/mod.rs"]
mod common;
mod configuration;
mod files;
mod fuzz;
mod migration;
mod peers;
mod reload;
mod tls;
mod users;

use std::path::Path;

use common::{Cluster, Connection};

const USERS: &str = "ann admin sesame-a\nwes read-write sesame-w\nrae read-only sesame-r\n";

/// Writes a file, and gives its path.
fn write(dir: &Path, name: &str, text: &str) -> String {
    std::fs::write(dir.join(name), text).unwrap();
    dir.join(name).display().to_string()
}

fn strings(words: &[&str]) -> Vec<String> {
    words.iter().map(|&word| word.to_owned()).collect()
}

/// A cluster with [`USERS`], a password for `default` and a peer secret. It is not yet started.
fn guarded(size: usize) -> Cluster {
    let mut cluster = Cluster::create(size);
    let users = write(cluster.dir(), "users", USERS);
    let secret = write(cluster.dir(), "peer-secret", "sesame-for-the-peers\n");
    cluster.options = strings(&["--users-file", &users, "--peer-secret-file", &secret]);
    cluster.environment.push(("ABREAST_PASSWORD".into(), "sesame-d".into()));
    cluster.login = Some(strings(&["sesame-d"]));
    cluster
}

fn start_guarded(size: usize, options: &[&str]) -> Cluster {
    let mut cluster = guarded(size);
    cluster.options.extend(strings(options));
    cluster.start_all();
    cluster
}

/// A connection to the primary that has not signed in.
fn stranger(cluster: &Cluster) -> Connection {
    Connection::open(cluster.ports.client(cluster.primary())).unwrap()
}
