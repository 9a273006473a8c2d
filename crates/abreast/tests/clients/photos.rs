//! A photo site on stock clients reads its own writes on backups, once its user has current reads.

use std::process::Command;

use crate::common::{Cluster, wait_until};
use crate::{FAULTS, Running, in_repository, node, python};

/// How many of the site's reads a node has answered.
fn reads_on(cluster: &Cluster, node: usize) -> u64 {
    let info = cluster.connect(node).ask("INFO commandstats").to_string();
    let calls = |name| {
        let line = info.lines().find_map(|it| it.strip_prefix(&format!("cmdstat_{name}:calls=")));
        line.map_or(0, |it| it.split(',').next().unwrap().parse().unwrap())
    };
    ["zrevrange", "mget", "zscore", "scard"].into_iter().map(calls).sum()
}

fn sees_its_own_comments(site: &mut Command) {
    let mut cluster = Cluster::create(4);
    let users = "default admin operator\nphotos read-write sesame reads=current".to_owned();
    cluster.environment =
        vec![("ABREAST_USERS".into(), users), ("ABREAST_PASSWORD".into(), "operator".into())];
    cluster.login = Some(vec!["operator".into()]);
    cluster.start_all();
    for node in cluster.running() {
        wait_until("it offers the backups", || {
            !cluster.connect(node).ask("SENTINEL replicas abreast").to_string().contains("s_down")
        });
    }
    site.args(cluster.running().into_iter().map(|node| cluster.address(node)))
        .env("PASSWORD", "sesame");
    let mut site = Running::start(site, &cluster);
    wait_until("users comment", || site.lines().len() >= 300);

    let on_primary = reads_on(&cluster, cluster.primary());
    let on_backups: u64 = cluster.backups().into_iter().map(|it| reads_on(&cluster, it)).sum();
    assert!(on_backups >= 4 * on_primary && on_primary >= 300, "{on_backups} and {on_primary}");
    crate::endure(&mut cluster, &FAULTS, || site.lines().len());
}

#[test]
fn on_redis_py() {
    sees_its_own_comments(python().arg(in_repository("crates/abreast/tests/clients/photos.py")));
}

#[test]
fn on_ioredis() {
    sees_its_own_comments(&mut node("photos.js"));
}
