//! What users can rely on, checked from outside on real processes.

#[path = "../common/mod.rs"]
mod common;

use common::Cluster;

#[test]
fn a_write_survives_the_primary() {
    let mut cluster = Cluster::start(3);
    assert_eq!(cluster.connect_primary().ask("SET a 1"), "OK");
    cluster.pause(2);
    cluster.resume(2);
    cluster.kill(cluster.primary());
    assert_eq!(cluster.connect_primary().ask("GET a"), "1");
    cluster.start_all();
    cluster.admin("verify", &[]).success();
}
