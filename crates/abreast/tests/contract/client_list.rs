//! `CLIENT LIST`, `CLIENT INFO` and `CLIENT KILL`.

use crate::common::{Cluster, Connection, Value, wait_until};

/// The named fields of each line.
fn fields(lines: &Value, names: &[&str]) -> Vec<String> {
    let is_named = |field: &&str| names.contains(&field.split('=').next().unwrap());
    let pick = |line: &str| line.split(' ').filter(is_named).collect::<Vec<_>>().join(" ");
    lines.to_string().lines().map(pick).collect()
}

/// Connections with these names, once they are all that the primary has.
fn connect<const N: usize>(cluster: &Cluster, names: [&str; N]) -> [Connection; N] {
    let primary = cluster.primary();
    let mut connections = names.map(|name| {
        let mut connection = cluster.connect(primary);
        assert_eq!(connection.ask(&format!("CLIENT SETNAME {name}")), "OK");
        connection
    });
    let mut count = || connections[0].ask("INFO clients").field("connected_clients");
    wait_until("the others have gone", || count() == N.to_string());
    connections
}

#[test]
fn the_list_shows_what_every_connection_is_doing() {
    let cluster = Cluster::start(2);
    let [mut me, mut block, mut listener] = connect(&cluster, ["me", "block", "listener"]);
    block.pipeline(&["HELLO 3", "MULTI", "GET a", "SET a 1"]);
    listener.pipeline(&["CLIENT SETINFO lib-name ours", "SUBSCRIBE a", "PSUBSCRIBE b*"]);
    let shown = ["name", "flags", "sub", "psub", "multi", "cmd", "resp", "lib-name"];
    assert_eq!(
        fields(&me.ask("CLIENT LIST"), &shown),
        [
            "name=me flags=N sub=0 psub=0 multi=-1 cmd=client|list resp=2 lib-name=",
            "name=block flags=x sub=0 psub=0 multi=2 cmd=set resp=3 lib-name=",
            "name=listener flags=P sub=1 psub=1 multi=-1 cmd=psubscribe resp=2 lib-name=ours",
        ]
    );
    let (id, socket) = (me.ask("CLIENT ID"), me.socket());
    let (address, local) = (socket.local_addr().unwrap(), socket.peer_addr().unwrap());
    for request in ["CLIENT INFO", &format!("CLIENT LIST ID 999 {id}")] {
        let expected = format!("id={id} addr={address} laddr={local} user=default");
        assert_eq!(fields(&me.ask(request), &["id", "addr", "laddr", "user"]), [expected]);
    }
    for (kind, names) in
        [("normal", "name=me name=block"), ("PUBSUB", "name=listener"), ("replica", "")]
    {
        assert_eq!(
            fields(&me.ask(&format!("CLIENT LIST TYPE {kind}")), &["name"]).join(" "),
            names
        );
    }
    for (request, error) in [
        ("CLIENT LIST TYPE odd", "-ERR Unknown client type 'odd'"),
        ("CLIENT LIST ID x", "-ERR Invalid client ID"),
        ("CLIENT LIST ID", "-ERR syntax error"),
        ("CLIENT INFO x", "-ERR wrong number of arguments for 'client|info' command"),
    ] {
        assert_eq!(me.ask(request), error);
    }
    assert_eq!(me.ask("CLIENT SETINFO lib-ver 1\nid=7").code(), "ERR");
    drop(block);
    wait_until("it has gone", || fields(&me.ask("CLIENT LIST"), &[]).len() == 2);
}

#[test]
fn a_killed_connection_is_closed_and_unlisted() {
    let cluster = Cluster::start(2);
    let [mut me, mut waiter, mut idler, mut other] = connect(&cluster, ["a", "b", "c", "d"]);
    let id = waiter.ask("CLIENT ID");
    waiter.queue("AT 1000000 600000 GET a").flush().unwrap();
    let list = format!("CLIENT LIST ID {id}");
    wait_until("it waits", || fields(&me.ask(&list), &["flags"]) == ["flags=b"]);
    assert_eq!(me.ask(&format!("CLIENT KILL ID {id} TYPE pubsub")), "0");
    assert_eq!(me.ask(&format!("CLIENT KILL ID {id}")), "1");
    assert_eq!(me.ask(&list), "");
    assert_eq!(waiter.read_to_end().unwrap(), "");

    let by_address = format!("CLIENT KILL {}", idler.socket().local_addr().unwrap());
    assert_eq!(me.pipeline(&[&by_address, &by_address]), "[OK -ERR No such client]");
    assert_eq!(idler.read_to_end().unwrap(), "");

    assert_eq!(me.pipeline(&["MULTI", "CLIENT KILL TYPE normal", "EXEC"]).list()[1].code(), "ERR");
    assert_eq!(me.ask("CLIENT KILL USER default"), "1");
    assert_eq!(other.read_to_end().unwrap(), "");
    me.queue("CLIENT KILL TYPE normal SKIPME no").queue("PING");
    assert_eq!(me.read_to_end().unwrap(), ":1\r\n");
}
