//! Every request ends in a reply, an error or a closed connection, and no client keeps others waiting.

use std::io::Write;
use std::net::Shutdown;
use std::sync::Barrier;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::net::sockopt::set_socket_linger;

use crate::common::{Cluster, Connection, eventually, wait_until};
use crate::{noise, write};

const MIB: usize = 1 << 20;
const FOR_EVER: &str = "AT 1000000000000 86400000 GET k\r\n";

fn figure(node: &mut Connection, name: &str) -> usize {
    node.ask("INFO").field(name).parse().unwrap()
}

/// Has so many clients do `work` at once, each with its number.
fn at_once(cluster: &Cluster, count: u64, work: impl Fn(&mut Connection, u64) + Sync) {
    let (clients, work) = (Vec::from_iter((0..count).map(|_| cluster.connect_primary())), &work);
    std::thread::scope(|scope| {
        for (mut client, number) in clients.into_iter().zip(0..) {
            // The last in the queue waits for all the others.
            client.socket().set_read_timeout(Some(Duration::from_secs(300))).unwrap();
            client.socket().set_write_timeout(Some(Duration::from_secs(300))).unwrap();
            scope.spawn(move || work(&mut client, number));
        }
    });
}

#[test]
fn many_clients_that_pipeline_large_writes_only_wait() {
    let (cluster, picture) = (Cluster::start(2), "p".repeat(MIB));
    let request = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${MIB}\r\n{picture}\r\n");
    let (requests, all_have_begun) = (request.repeat(2), Barrier::new(400));
    let (start, rest) = requests.as_bytes().split_at(20_000);
    at_once(&cluster, 400, |client, _| {
        client.socket().write_all(start).unwrap();
        all_have_begun.wait();
        client.socket().write_all(rest).unwrap();
        for reply in [client.receive(), client.receive()] {
            // The second is the doing of a slow disk.
            assert!(reply == "OK" || reply == "-TRYAGAIN the primary is overloaded", "{reply}");
        }
    });
    assert!(figure(&mut cluster.connect_primary(), "client_memory_shortages") > 0);
}

/// Each is sent whole before any reply is read, as by redis-py.
#[test]
fn many_whole_pipelines_of_any_shape_only_wait() {
    let (cluster, text) = (Cluster::start(2), noise(1, 4 * MIB));
    write(&mut cluster.connect_primary(), &[b"SET", &b"page"[..], &text[..100_000]]);
    at_once(&cluster, 40, |client, seed| {
        let random = &mut SmallRng::seed_from_u64(seed);
        let longest = [2000, 100_000, text.len()][seed as usize % 3];
        let (mut lengths, mut sent) = (Vec::new(), 0);
        while sent < 20 * MIB {
            let length = if random.random_ratio(1, 100) {
                client.queue("GET page");
                100_000
            } else {
                let length = random.random_range(1..longest);
                client.queue_words(&[b"ECHO", &text[..length]]);
                sent += length;
                length
            };
            lengths.push(length);
            if random.random_ratio(1, 3) {
                client.flush().unwrap();
            }
        }
        for length in lengths {
            let reply = client.receive();
            assert_eq!(reply.code(), "", "{reply}");
            assert!(reply.bytes() == &text[..length]);
        }
    });
    let mut observer = cluster.connect_primary();
    assert!(figure(&mut observer, "client_memory_shortages") > 0);
    wait_until("the budget is unused", || figure(&mut observer, "mem_clients_normal") == 0);
}

#[test]
fn a_waiting_request_keeps_no_turn_at_the_reserve() {
    let (cluster, video) = (Cluster::start(2), noise(1, 60_000_000));
    let (mut holder, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    write(&mut other, &[b"SET", &b"video"[..], &video]);
    holder.queue_raw("GET video\r\n".repeat(2) + FOR_EVER).flush().unwrap();
    // For long enough that the node reads ahead.
    holder.socket().peek(&mut [0]).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    (0..2).for_each(|_| assert!(holder.receive().bytes() == video));
    assert_eq!(other.ask("GET video").code(), "");
}

#[test]
fn slow_reads_give_way_to_a_large_write() {
    let cluster = Cluster::start_with(2, &["--max-cpu-ms", "600000"]);
    let mut writer = cluster.connect_primary();
    let members: String = (0..50_000).map(|member| format!(" {member}")).collect();
    writer.ask(&format!("SADD likes{members}"));
    let slow = format!("SINTERCARD 50000{}", " likes".repeat(50_000));
    let mut readers = Vec::from_iter((0..40).map(|_| cluster.connect_primary()));
    readers.iter_mut().for_each(|reader| reader.queue(&slow).flush().unwrap());
    assert_eq!(write(&mut writer, &[b"SET", &b"picture"[..], &noise(1, 8 * MIB)]), "OK");
    readers.iter().for_each(|reader| reader.socket().set_nonblocking(true).unwrap());
    let is_answered = |reader: &Connection| reader.socket().peek(&mut [0]).is_ok();
    let ended = eventually("a read is ended", || readers.iter().position(is_answered));
    assert_eq!(readers[ended].receive().code(), "TRYAGAIN");
}

#[test]
fn a_client_that_goes_while_its_request_waits_loses_its_place() {
    let cluster = Cluster::start(2);
    let mut observer = cluster.connect_primary();
    let [mut reset, mut half_closed] = [(); 2].map(|()| cluster.connect_primary());
    for client in [&mut reset, &mut half_closed] {
        client.queue_raw(FOR_EVER).queue_raw("INCR n\r\n".repeat(10_000)).flush().unwrap();
    }
    let blocked = |list: &[u8]| String::from_utf8_lossy(list).matches("flags=b").count();
    wait_until("both wait", || blocked(observer.ask("CLIENT LIST").bytes()) == 2);
    set_socket_linger(reset.socket(), Some(Duration::ZERO)).unwrap();
    drop(reset);
    wait_until("one has gone", || figure(&mut observer, "connected_clients") == 2);

    half_closed.socket().shutdown(Shutdown::Write).unwrap();
    assert_eq!(half_closed.receive().code(), "TRYAGAIN");
    (1..=10_000).for_each(|count| assert_eq!(half_closed.receive().int(), count));
}

#[test]
fn a_whole_pipeline_that_meets_a_switchover_gets_its_replies() {
    const PAIRS: usize = 20_000;
    let (cluster, value) = (Cluster::start(2), "v".repeat(1000));
    let mut client = cluster.connect_primary();
    assert_eq!(client.ask(&format!("SET caption {value}")), "OK");
    let half = format!("GET caption\r\nSET copy {value}\r\n").repeat(PAIRS);
    // Replies of more than its share, so that the rest is not run while it does not read.
    client.queue_raw("GET caption\r\n".repeat(100_000)).queue_raw(&half).flush().unwrap();
    cluster.admin("switchover", &[]).success();
    client.queue_raw(half.repeat(3)).flush().unwrap();
    let replies = client.read_to_end().unwrap();
    assert!(replies.starts_with("$1000\r\n") && replies.ends_with("\r\n"));
}

#[test]
fn a_write_that_is_logged_as_the_last_backup_goes_is_uncertain() {
    let mut cluster = Cluster::start(2);
    let backup = cluster.backups()[0];
    // On a busy machine the lease may run out before the write arrives.
    wait_until("a write is logged and not confirmed", || {
        let mut client = cluster.connect_primary();
        cluster.pause(backup);
        let reply = client.queue("INCR n").queue("POSITION").receive();
        let is_uncertain = reply.code() == "UNCERTAIN";
        if is_uncertain {
            assert_eq!(client.receive().code(), "UNCERTAIN");
            assert_eq!(client.read_to_end().unwrap(), "");
        }
        cluster.resume(backup);
        cluster.wait_ready();
        is_uncertain
    });
}

#[test]
fn a_primary_that_is_told_to_stop_sends_its_last_replies() {
    const COUNT: i64 = 150;
    let mut cluster = Cluster::start(3);
    let (primary, mut client) = (cluster.primary(), cluster.connect_primary());
    write(&mut client, &[b"SET", &b"page"[..], &noise(1, 100_000)]);
    client.queue_raw("INCR n\r\nGET page\r\n".repeat(COUNT as usize)).flush().unwrap();
    let mut observer = cluster.connect_primary();
    wait_until("all are saved", || observer.ask("GET n") == COUNT.to_string());
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(cluster.terminate(primary).success()));
        // It begins to read only once the node has stepped down.
        _ = observer.read_to_end();
        std::thread::sleep(Duration::from_millis(200));
        let replies = std::io::copy(&mut client.socket(), &mut std::io::sink()).unwrap();
        assert!(replies > COUNT as u64 * 100_011, "{replies} bytes");
    });
}

#[test]
fn a_sort_or_a_search_that_stores_nothing_is_a_read() {
    let cluster = Cluster::start(2);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    primary.pipeline(&["RPUSH l a b", "MSET wa 2 wb 1", "GEOADD g 13 52 here"]);
    for (request, reply) in [("SORT l BY w*", "[b a]"), ("GEORADIUS g 13 52 1 km", "[here]")] {
        assert_eq!(crate::after(&mut primary, &mut backup, request), reply);
        assert_eq!(backup.ask(&format!("{request} STORE l")).code(), "READONLY");
    }
}
