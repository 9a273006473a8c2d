//! Clients notice nothing when their connections move between a node's threads.

use std::io::Write;

use crate::common::{Cluster, Connection, wait_until};
use crate::write;

const PIPELINE: i64 = 400;

#[test]
fn a_connection_that_moves_keeps_its_order_and_can_still_be_woken() {
    let cluster = Cluster::start(2);
    let primary = cluster.primary();
    let mut observer = cluster.connect(primary);
    write(&mut observer, &["SET", "text", &"x".repeat(200)]);
    // Of two threads, every fourth connection gets the same one.
    let clients = std::iter::repeat_with(|| cluster.connect(primary));
    let with_id = |mut client: Connection| (client.ask("CLIENT ID").int(), client);
    let mut clients = Vec::from_iter(clients.map(with_id).filter(|(id, _)| id % 4 == 0).take(4));

    let mut count = 0;
    wait_until("connections have moved", || {
        for (id, client) in &clients {
            let requests = format!("INCR count:{id}\r\nLCS text text LEN\r\n");
            client.socket().write_all(requests.repeat(PIPELINE as usize).as_bytes()).unwrap();
        }
        for (_, client) in &mut clients {
            for nth in 1..=PIPELINE {
                assert_eq!([client.receive().int(), client.receive().int()], [count + nth, 200]);
            }
        }
        count += PIPELINE;
        observer.ask("INFO stats").field("connection_moves") != "0"
    });

    for (id, client) in &mut clients {
        client.queue("BLPOP queue 0").flush().unwrap();
        wait_until("it blocks", || observer.ask("INFO clients").field("blocked_clients") == "1");
        write(&mut observer, &["RPUSH", "queue", "job"]);
        assert_eq!(client.receive(), "[queue job]");
        assert_eq!(observer.ask(&format!("CLIENT KILL ID {id}")).int(), 1);
        assert_eq!(client.read_to_end().unwrap(), "");
    }
}
