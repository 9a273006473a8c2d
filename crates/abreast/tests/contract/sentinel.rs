//! Sentinel's answers between two primaries.

use crate::common::{Cluster, Value, eventually, wait_until};

fn field(description: &Value, name: &str) -> String {
    let mut pairs = description.list().chunks(2);
    pairs.find(|pair| pair[0] == name).expect("it has the field")[1].to_string()
}

#[test]
fn there_is_a_master_throughout_a_failover() {
    let mut cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let (old, asked) = (cluster.primary(), cluster.backups()[0]);
    let (mut sentinel, mut listener) = (cluster.connect(asked), cluster.connect(asked));
    assert_eq!(listener.ask("PSUBSCRIBE +s*"), "[psubscribe +s* 1]");
    cluster.kill(old);
    let old_port = cluster.ports.client(old).port().to_string();
    let new_port = eventually("another master is named", || {
        assert_eq!(sentinel.ask("SENTINEL get-master-addr-by-name abreast").list().len(), 2);
        assert_eq!(sentinel.ask("SENTINEL masters").list().len(), 1);
        Some(field(&sentinel.ask("SENTINEL master abreast"), "port")).filter(|p| *p != old_port)
    });
    let [switch, replica] =
        [listener.receive(), listener.receive()].map(|m| m.list()[2..].to_vec());
    assert!(switch[0] == "+switch-master" && switch[1].to_string().ends_with(&new_port));
    assert_eq!(replica[0], "+slave");
}

#[test]
fn with_no_primary_the_last_one_is_flagged_as_down() {
    let mut cluster = Cluster::start(2);
    let (old, mut sentinel) = (cluster.primary(), cluster.connect_backup());
    cluster.wait_acquainted();
    cluster.kill(old);
    let mut master = || sentinel.ask("SENTINEL master abreast");
    wait_until("it is down", || field(&master(), "flags").contains("s_down"));
    assert_eq!(field(&master(), "port"), cluster.ports.client(old).port().to_string());
    assert_eq!(sentinel.ask("SENTINEL master other"), "-ERR No such master with that name");
}
