//! No connection keeps a service that has ended, since that would keep a replaced store in memory.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use crate::common::{Client, eventually, start};
use abreast_cluster::Storage;

/// Has the primary step down, once `prepare` has made a connection to it.
fn is_freed_despite<T>(prepare: impl FnOnce(Client) -> T) {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let (nodes, mut client) = start(dir.path(), &free, 64 << 20, &Storage::default());
    client.ask_until("SETRANGE large 1000000 x", ":");
    let _connection = prepare(client);
    let service = Arc::downgrade(&nodes[0].service().unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    eventually(|| runtime.block_on(nodes[0].switchover(Some("b".into()))).is_ok());
    eventually(|| service.strong_count() == 0);
}

fn another(client: &mut Client) -> TcpStream {
    let info = client.ask(&["CLIENT INFO", ""]);
    let address = info.split(' ').find_map(|field| field.strip_prefix("laddr="));
    TcpStream::connect(address.unwrap()).unwrap()
}

#[test]
fn a_thread_with_no_connection_lets_go() {
    is_freed_despite(drop);
}

#[test]
fn an_idle_connection_lets_go() {
    is_freed_despite(|mut client| {
        let mut idle = another(&mut client);
        idle.write_all(b"PING\r\n").unwrap();
        idle.peek(&mut [0]).unwrap();
        idle
    });
}

#[test]
fn a_connection_whose_replies_are_not_read_lets_go() {
    is_freed_despite(|mut client| {
        let mut deaf = another(&mut client);
        deaf.write_all("GET large\r\n".repeat(30).as_bytes()).unwrap();
        deaf.peek(&mut [0]).unwrap();
        deaf
    });
}
