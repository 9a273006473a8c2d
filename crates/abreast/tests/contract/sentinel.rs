//! What clients are told between two primaries, and by Sentinel above all.

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::common::{Cluster, Connection, Value, eventually, wait_until};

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
fn backups_that_go_and_return_are_announced() {
    let mut cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let mut listener = cluster.connect(2);
    listener.ask("PSUBSCRIBE ?s*");
    let [first, second] = [0, 1].map(|node| cluster.ports.client(node).port());
    let mut hears = |channel: &str, port: u16, master: u16| {
        let text = format!("slave 127.0.0.1:{port} 127.0.0.1 {port} @ abreast 127.0.0.1 {master}");
        while listener.receive().list()[2..] != [channel, text.as_str()] {}
    };
    // A node announces a change only from a state that it has seen.
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.pause(1);
    hears("+sdown", second, first);
    cluster.resume(1);
    hears("-sdown", second, first);
    cluster.admin("switchover", &["--to", "n1"]).success();
    hears("+slave", first, second);
    cluster.kill(0);
    hears("+sdown", first, second);
    cluster.start_node(0);
    hears("-sdown", first, second);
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

#[test]
fn two_nodes_that_hear_only_each_other_name_no_primary() {
    let mut cluster = Cluster::start(4);
    cluster.wait_acquainted();
    let (old, backups) = (cluster.primary(), cluster.backups());
    let mut sentinel = cluster.connect(backups[0]);
    // If only one of the two that go were in the sync set, the others would rightly elect a primary.
    wait_until("all are in the sync set", || {
        let status = cluster.admin("status", &["--json"]).success().replace(' ', "");
        status.matches(r#""in_sync_set":true"#).count() == 4
    });
    // Neither can leave it before the other has gone, since the coordinator fails meanwhile.
    let [folder, file] = ["coordinator", "no-folder"].map(|name| cluster.dir().join(name));
    std::fs::write(&file, "").unwrap();
    let exchange = || renameat_with(CWD, &folder, CWD, &file, RenameFlags::EXCHANGE).unwrap();
    exchange();
    cluster.pause(backups[2]);
    cluster.kill(old);
    exchange();
    wait_until("it sends clients on", || {
        sentinel.ask("SENTINEL get-master-addr-by-name abreast") == "nil"
    });
}

/// Hands the role to `node`, and waits until `listener` has been told so.
fn switch(cluster: &Cluster, node: usize, listener: &mut Connection) -> Value {
    cluster.admin("switchover", &["--to", &format!("n{node}")]).success();
    listener.receive()
}

#[test]
fn a_subscriber_hears_only_what_is_published_later() {
    let cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let [mut listener, mut pooled] = [(); 2].map(|()| cluster.connect(2));
    listener.ask("SUBSCRIBE +switch-master");
    assert_eq!(pooled.ask("PING"), "PONG");
    // A node announces a change only from a primary that it has seen.
    std::thread::sleep(std::time::Duration::from_millis(500));
    switch(&cluster, 1, &mut listener);
    assert_eq!(pooled.ask("SUBSCRIBE +switch-master"), "[subscribe +switch-master 1]");
    let news = switch(&cluster, 0, &mut listener);
    assert_eq!(pooled.receive().to_string(), news.to_string());
}

#[test]
fn a_backup_serves_reads_while_it_is_promoted() {
    let cluster = Cluster::start(3);
    let fill = (0..100).fold("SADD set".to_owned(), |request, n| format!("{request} {n}"));
    cluster.connect_primary().ask(&fill);
    for node in [1, 2, 0, 1, 2, 0] {
        cluster.wait_ready();
        let mut reader = cluster.connect(node);
        let requests = "SINTERCARD 2 set set\r\n".repeat(500);
        std::thread::scope(|threads| {
            let to = format!("n{node}");
            let cluster = &cluster;
            let switchover = threads.spawn(move || cluster.admin("switchover", &["--to", &to]));
            // The node always has requests in hand, so its role changes under one of them.
            reader.queue_raw(&requests);
            while !switchover.is_finished() {
                reader.queue_raw(&requests);
                (0..500).for_each(|_| assert_ne!(reader.receive().code(), "TRYAGAIN"));
            }
            (0..500).for_each(|_| assert_ne!(reader.receive().code(), "TRYAGAIN"));
            switchover.join().unwrap().success();
        });
    }
}

/// The client came to node 0 for the master, which is now another. It must be sent to look again.
fn is_turned_away(cluster: &Cluster, mut client: Connection) {
    cluster.wait_ready();
    assert_ne!(cluster.primary(), 0);
    assert_eq!(client.ask("PING"), "PONG", "it may be there for a Sentinel");
    assert_eq!(client.ask("GET a").code(), "TRYAGAIN");
    assert_eq!(client.read_to_end().unwrap(), "");
}

#[test]
fn an_idle_connection_to_the_old_primary_is_not_served_as_a_backups() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    assert_eq!(client.ask("PING"), "PONG");
    cluster.admin("switchover", &[]).success();
    is_turned_away(&cluster, client);
}

#[test]
fn nor_is_one_that_was_made_while_it_was_frozen() {
    let mut cluster = Cluster::start(3);
    cluster.wait_acquainted();
    // A node counts as named from its first look at its own status.
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.pause(0);
    let clients = [(); 50].map(|()| cluster.connect(0));
    cluster.primary();
    cluster.resume(0);
    clients.into_iter().for_each(|client| is_turned_away(&cluster, client));
}

#[test]
fn once_the_old_primary_closes_a_connection_no_node_names_it() {
    let cluster = Cluster::start(3);
    for _ in 0..6 {
        cluster.wait_acquainted();
        let old = cluster.primary();
        let (mut client, mut sentinel) = (cluster.connect(old), cluster.connect_backup());
        assert_eq!(client.ask("GET a"), "nil");
        let (named, waited) = std::thread::scope(|threads| {
            let began = std::time::Instant::now();
            threads.spawn(|| cluster.admin("switchover", &[]).success());
            client.read_to_end().unwrap();
            (sentinel.ask("SENTINEL get-master-addr-by-name abreast"), began.elapsed())
        });
        // After 0.9 s it closes all the same, which a busy machine can bring about.
        let is_old = named.list()[1] == cluster.ports.client(old).port().to_string().as_str();
        assert!(!is_old || waited.as_millis() >= 900);
    }
}

#[test]
fn the_master_has_the_name_that_was_chosen() {
    let cluster = Cluster::start_with(2, &["--sentinel-name", "mymaster"]);
    cluster.wait_acquainted();
    let mut sentinel = Connection::open(cluster.ports.sentinel(1)).unwrap();
    assert_eq!(field(&sentinel.ask("SENTINEL master mymaster"), "name"), "mymaster");
    assert_eq!(sentinel.ask("SENTINEL master abreast"), "-ERR No such master with that name");
    assert_eq!(sentinel.ask("ROLE"), "[sentinel [mymaster]]");
    let info = sentinel.ask("INFO").to_string();
    assert!(info.contains("redis_mode:sentinel") && info.contains("name=mymaster,"), "{info}");
    sentinel.ask("SUBSCRIBE +switch-master");
    cluster.admin("switchover", &[]).success();
    assert!(sentinel.receive().list()[2].to_string().starts_with("mymaster "));
}
