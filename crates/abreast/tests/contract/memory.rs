//! The memory budget that requests, write sets and replies share.

use std::time::{Duration, Instant};

use crate::common::{Cluster, Connection, Value, eventually, wait_until};
use crate::{after, noise, write};

const MIB: usize = 1 << 20;
const TOO_MUCH: &str = "-ERR too much data for one request: work on a part at a time";

fn figure(node: &mut Connection, name: &str) -> usize {
    node.ask("INFO memory").field(name).parse().unwrap()
}

/// Checks that the primary has kept near its budget, and that all of that has been given back.
#[track_caller]
fn assert_bounded(cluster: &Cluster) {
    let mut primary = cluster.connect_primary();
    let peak = cluster.peak_memory(cluster.primary()) as usize;
    println!("peak: {} MiB", peak / MIB);
    assert!(peak < 2 * figure(&mut primary, "maxmemory_clients"), "{} MiB", peak / MIB);
    wait_until("the budget is unused", || figure(&mut primary, "mem_clients_normal") == 0);
}

/// The reply to the `EXEC` of these commands.
fn block(node: &mut Connection, commands: impl IntoIterator<Item = String>) -> Value {
    let requests: Vec<_> =
        ["MULTI".into()].into_iter().chain(commands).chain(["EXEC".into()]).collect();
    node.pipeline(&requests).list().last().unwrap().clone()
}

fn times(count: usize, request: &str) -> impl Iterator<Item = String> {
    std::iter::repeat_n(request.to_owned(), count)
}

/// It runs that key's command last, and keeps the other replies aside meanwhile.
#[test]
fn a_block_with_a_hot_key_may_have_as_long_a_reply_as_any() {
    let cluster = Cluster::start(2);
    let (mut primary, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    write(&mut primary, &[b"SET", &b"pic"[..], &noise(1, MIB)]);
    std::thread::scope(|threads| {
        let commands = times(220, "GET pic").chain(times(1, "INCR hot"));
        let sender = threads.spawn(|| block(&mut primary, commands));
        while !sender.is_finished() {
            other.pipeline(&["INCR hot"; 100]);
        }
        assert_eq!(sender.join().unwrap().list().len(), 221);
    });
}

#[test]
fn a_block_that_goes_over_the_budget_writes_nothing() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    write(&mut primary, &[b"SET", &b"pic"[..], &noise(1, MIB)]);
    // This one is not in pieces, so a copy of it is all in a header.
    write(&mut primary, &[b"SET", &b"icon"[..], &noise(2, MIB / 64)]);
    let position = primary.ask("POSITION");
    let greedy: [Vec<String>; 5] = [
        times(1000, "GET pic").collect(),
        (0..1000).map(|n| format!("COPY pic {n}")).collect(),
        (0..20).map(|n| format!("SETRANGE {n} 60000000 x")).collect(),
        (0..30_000).map(|n| format!("COPY icon {n}")).collect(),
        times(30_000, "COMMAND").collect(),
    ];
    for commands in greedy {
        let first = commands[0].clone();
        let reply = block(&mut primary, times(1, "INCR counter").chain(commands));
        assert_eq!(reply, TOO_MUCH, "{first}");
    }
    assert_eq!(primary.pipeline(&["POSITION", "DBSIZE"]), format!("[{position} 2]"));

    // What is overwritten is not counted again.
    assert_eq!(block(&mut primary, times(1000, "APPEND pic x")).list().len(), 1000);
    assert_eq!(block(&mut primary, times(1000, "COPY pic other REPLACE")).list().len(), 1000);
    // Nor are the pieces of a copy that has been deleted.
    let copies = (0..1000).flat_map(|n| [format!("COPY pic {n}"), format!("DEL {n}")]);
    assert_eq!(block(&mut primary, copies).list().len(), 2000);
    let copies = (0..30_000).flat_map(|n| [format!("COPY icon {n}"), format!("DEL {n}")]);
    assert_eq!(block(&mut primary, copies).list().len(), 60_000);
    assert_bounded(&cluster);
}

#[test]
fn a_command_that_goes_over_the_budget_writes_nothing() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    write(&mut primary, &[b"SET", &b"pic"[..], &noise(1, MIB)]);
    write(&mut primary, &[b"SADD", &b"wide"[..], &noise(2, MIB)]);
    let element = "x".repeat(50);
    for _ in 0..30 {
        write(&mut primary, &[vec!["RPUSH", "list"], vec![&element; 100_000]].concat());
    }
    let greedy = [
        "COPY list other".to_owned(),
        "RENAME list other".into(),
        "SRANDMEMBER wide -1000".into(),
        format!("MGET{}", " pic".repeat(1000)),
        format!("SUNIONSTORE other{}", " absent".repeat(1_000_000)),
        format!("COMMAND INFO{}", " get".repeat(3_000_000)),
    ];
    for request in greedy {
        let words: Vec<_> = request.split(' ').collect();
        assert_eq!(write(&mut primary, &words), TOO_MUCH, "{request:.30}");
    }
    assert_eq!(primary.pipeline(&["LLEN list", "DBSIZE"]), "[3000000 3]");
}

#[test]
fn many_readers_of_large_values_on_the_disk_keep_to_the_budget() {
    const VALUES: usize = 20;
    let mut cluster = Cluster::start_with(2, &["--memory", "64MiB"]);
    let mut primary = cluster.connect_primary();
    // A field's value is one object, where a string as long would be pieces.
    let value = vec![0; 30_000_001];
    for key in 0..VALUES {
        let key = format!("video{key}");
        assert_eq!(write(&mut primary, &[b"HSET", key.as_bytes(), b"bytes", &value]), "1");
    }
    cluster.admin("verify", &[]).success();
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    let mut readers: Vec<_> = (0..100).map(|_| cluster.connect_primary()).collect();
    for (number, reader) in readers.iter_mut().enumerate() {
        reader.queue(&format!("HEXISTS video{} bytes", number % VALUES)).flush().unwrap();
    }
    let replies: Vec<_> = readers.iter_mut().map(Connection::receive).collect();
    assert!(replies.iter().all(|reply| *reply == "1" || reply.code() == "TRYAGAIN"), "{replies:?}");
    assert!(replies.iter().any(|reply| *reply == "1"));
    assert_bounded(&cluster);
}

#[test]
fn the_largest_record_fits_a_small_node() {
    let cluster = Cluster::start_with(2, &["--memory", "64MiB"]);
    let mut primary = cluster.connect_primary();
    let [old, new] = [1, 2].map(|seed| noise(seed, 64 * MIB - 100));
    primary.ask("MULTI");
    assert_eq!(primary.queue_words(&[b"SET", &b"k"[..], &old]).receive(), "QUEUED");
    assert_eq!(primary.ask("EXEC"), "[OK]");
    assert!(write(&mut primary, &[b"GETSET", &b"k"[..], &new]).bytes() == old);

    let mut backup = cluster.connect_backup();
    assert!(after(&mut primary, &mut backup, "GET k").bytes() == new);
    // Together these are over the budget, so each waits until those before it have been read.
    backup.queue_raw("GET k\r\n".repeat(8));
    (0..8).for_each(|_| assert!(backup.receive().bytes() == new));
}

#[test]
fn setrange_may_fill_a_record_on_a_small_node() {
    let cluster = Cluster::start_with(2, &["--memory", "64MiB"]);
    let mut primary = cluster.connect_primary();
    let [old, new] = [1, 2].map(|seed| noise(seed, 63 * MIB + MIB / 2));
    for (offset, bytes) in [(b"0", &old), (b"1", &new)] {
        let reply = write(&mut primary, &[b"SETRANGE", &b"k"[..], offset, bytes]);
        assert_eq!(reply.code(), "", "{reply}");
    }
    assert!(primary.ask("GET k").bytes() == [&old[..1], &new].concat());
}

#[test]
fn many_requests_that_each_fit_do_not_add_up_to_more_than_the_budget() {
    let cluster = Cluster::start(2);
    write(&mut cluster.connect_primary(), &[b"SET", &b"pic"[..], &noise(1, MIB)]);
    let mut clients = [(); 20].map(|()| cluster.connect_primary());
    for client in &mut clients {
        client.queue(&format!("MGET{}", " pic".repeat(100))).flush().unwrap();
    }
    let mut served = 0;
    for mut client in clients {
        // It is closed if it kept others waiting while this test was reading from those before it.
        match client.try_receive() {
            Ok(Value::List(values)) => served += usize::from(values.len() == 100),
            Ok(refusal) => assert_eq!(refusal.code(), "TRYAGAIN"),
            Err(_) => {}
        }
    }
    assert!(served > 0);
    assert_bounded(&cluster);
}

#[test]
fn clients_that_hog_the_budget_starve_nobody() {
    let cluster = Cluster::start(2);
    let mut other = cluster.connect_primary();
    let (part, large) = (vec![b'x'; 20 * MIB], noise(1, 50 * MIB));
    write(&mut other, &[b"SET", &b"part"[..], &part]);
    let ways: [&dyn Fn(&mut Connection) -> &mut Connection; 4] = [
        &|hog| hog.queue_raw("*2\r\n$4\r\nECHO\r\n$25000000\r\n").queue_raw(&part),
        &|hog| hog.queue("MULTI").queue_words(&[b"ECHO", &part[..]]),
        &|hog| (0..400).fold(hog, |hog, n| hog.queue(&format!("WATCH {n:060000}"))),
        &|hog| {
            hog.queue("GET part").flush().unwrap();
            // Until the reply has been made. If none is, the node is short already.
            let _ = hog.socket().peek(&mut [0]);
            hog
        },
    ];
    for way in ways {
        let shortages = figure(&mut other, "client_memory_shortages");
        let mut hogs = Vec::new();
        while figure(&mut other, "client_memory_shortages") == shortages {
            assert!(hogs.len() < 100, "what they hold is not counted");
            let mut hog = cluster.connect_primary();
            // The last may be cut off before it has finished.
            let _ = way(&mut hog).flush();
            hogs.push(hog);
        }
        let modest = &large[..100_000];
        assert_eq!(other.queue_words(&[b"ECHO", modest]).receive().bytes(), modest);
        assert_eq!(other.ask("INCR counter").code(), "");
        eventually("the hogs make way for a large request", || {
            let reply = cluster.connect_primary().queue_words(&[b"ECHO", &large[..]]).try_receive();
            reply.ok().filter(|reply| reply.code().is_empty())
        });
    }
    assert_bounded(&cluster);
}

/// A client that has queued so many MiB in a block, and not ended it.
fn open_block(cluster: &Cluster, mebibytes: usize) -> Connection {
    let (mut client, part) = (cluster.connect_primary(), vec![b'x'; MIB]);
    assert_eq!(client.ask("MULTI"), "OK");
    for _ in 0..mebibytes {
        assert_eq!(client.queue_words(&[b"ECHO", &part[..]]).receive(), "QUEUED");
    }
    client
}

/// It is sent whole before any reply is read, as by redis-py.
#[test]
fn a_pipeline_is_answered_though_its_replies_would_not_fit_and_a_hog_is_idle() {
    const COUNT: usize = 100_000;
    let cluster = Cluster::start(2);
    let mut hog = open_block(&cluster, 100);
    let (mut client, key, value) = (cluster.connect_primary(), "k".repeat(500), noise(1, 4000));
    write(&mut client, &[b"SET", key.as_bytes(), &value]);
    client.queue_raw(format!("GET {key}\r\n").repeat(COUNT)).flush().unwrap();
    (0..COUNT).for_each(|_| assert!(client.receive().bytes() == value));
    assert_eq!(hog.receive().code(), "TRYAGAIN");
    assert_bounded(&cluster);
}

#[test]
fn a_request_is_not_refused_for_the_unsent_replies_before_it() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    write(&mut client, &[b"SET", &b"video"[..], &noise(1, 63 * MIB)]);
    for reply in client.pipeline(&["MGET video video"; 3]).list() {
        assert_eq!(reply.code(), "");
    }
}

/// The pipeline holds memory that the other client needs, and needs a little more for each request.
#[test]
fn a_deep_pipeline_and_a_large_request_do_not_wait_for_each_other() {
    const COUNT: usize = 130;
    let cluster = Cluster::start(2);
    let (mut client, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    let (pic, video) = (noise(1, MIB), noise(2, 60 * MIB));
    write(&mut other, &[b"SET", &b"pic"[..], &pic]);
    write(&mut other, &[b"SET", &b"video"[..], &video]);
    for _ in 0..COUNT {
        client.queue_words(&[b"GETSET", &b"pic"[..], &pic]).flush().unwrap();
    }
    let mut observer = cluster.connect_primary();
    let mut shortages = || figure(&mut observer, "client_memory_shortages");
    let before = shortages();
    std::thread::scope(|scope| {
        let swap = scope.spawn(|| other.queue_words(&[b"GETSET", &b"video"[..], &video]).receive());
        wait_until("the other client is in the queue", || shortages() > before);
        let is_taken = |reply: Value| assert_eq!(reply.code(), "", "{reply}");
        (0..COUNT).for_each(|_| is_taken(client.receive()));
        is_taken(swap.join().unwrap());
    });
}

/// It is sent whole before any reply is read, so its client is stuck until the node reads ahead.
#[test]
fn a_pipeline_that_waits_for_its_turn_is_not_evicted_when_its_share_shrinks() {
    const COUNT: usize = 5000;
    let (cluster, text) = (Cluster::start(2), noise(1, 20_000));
    let (mut hog, mut client) = (open_block(&cluster, 60), cluster.connect_primary());
    let (mut observer, noise) = (cluster.connect_primary(), format!("WATCH {}", "x".repeat(MIB)));
    let mut shortages = || figure(&mut observer, "client_memory_shortages");
    let before = shortages();
    std::thread::scope(|scope| {
        let pipeline = scope.spawn(|| {
            (0..COUNT).for_each(|_| client.queue_words(&[b"ECHO", &text[..]]).flush().unwrap());
            (0..COUNT).for_each(|_| assert!(client.receive().bytes() == text));
        });
        while shortages() == before {
            hog.ask(&noise);
        }
        // Each of these takes a little of the shared pool. The hog keeps its turn by staying busy.
        let _others = Vec::from_iter((0..60).map(|_| {
            let mut other = cluster.connect_primary();
            other.queue("MULTI").queue_words(&[b"ECHO", &vec![0; MIB / 4][..]]).flush().unwrap();
            other
        }));
        let end = Instant::now() + Duration::from_secs(3);
        while Instant::now() < end && !pipeline.is_finished() && hog.try_ask(&noise).is_ok() {}
        drop(hog);
    });
}

#[test]
fn a_pipeline_too_deep_to_hold_ends_with_an_error() {
    let cluster = Cluster::start(2);
    let (mut client, text) = (cluster.connect_primary(), vec![b'x'; MIB]);
    for _ in 0..300 {
        client.queue_words(&[b"ECHO", &text[..]]).flush().unwrap();
    }
    let last = std::iter::repeat_with(|| client.receive()).find(|reply| !reply.code().is_empty());
    assert_eq!(last.unwrap(), TOO_MUCH);
    assert!(client.try_receive().is_err());
}

#[test]
fn a_hog_gives_way_with_an_error_however_busy_it_is() {
    let cluster = Cluster::start(2);
    // The first of these ends up the largest holder, and over its share. But it is waiting for the hog.
    let (mut waiter, _within_its_share) = (open_block(&cluster, 44), open_block(&cluster, 20));
    let (mut hog, large) = (open_block(&cluster, 30), noise(1, 60 * MIB));
    let noise = format!("WATCH {}", "x".repeat(4 * MIB));
    std::thread::scope(|scope| {
        let other = scope.spawn(|| waiter.queue_words(&[b"ECHO", &large[..]]).receive());
        let last = std::iter::repeat_with(|| hog.ask(&noise))
            .find(|reply| reply.code() != "ERR" || other.is_finished());
        assert_eq!(last.unwrap().code(), "TRYAGAIN");
        assert_eq!(other.join().unwrap(), "QUEUED");
    });
    assert!(waiter.ask("EXEC").list()[44].bytes() == large);
}

#[test]
fn equal_clients_that_together_exceed_the_budget_only_wait() {
    let cluster = Cluster::start(2);
    let text = vec![b'x'; 4 * MIB];
    let echo = |client: &mut Connection| {
        assert!(client.queue_words(&[b"ECHO", &text[..]]).receive().bytes() == text);
    };
    let block = |client: &mut Connection| {
        client.queue("MULTI");
        (0..15).for_each(|_| _ = client.queue_words(&[b"ECHO", &text[..]]));
        client.queue("EXEC");
        (0..16).for_each(|_| assert_eq!(client.receive().code(), ""));
        assert_eq!(client.receive().list().len(), 15);
    };
    let at_once = |count, request: &(dyn Fn(&mut Connection) + Sync)| {
        let mut clients: Vec<_> = (0..count).map(|_| cluster.connect_primary()).collect();
        std::thread::scope(|scope| {
            clients.iter_mut().for_each(|client| _ = scope.spawn(move || request(client)));
        });
    };
    at_once(120, &echo);
    at_once(8, &block);
    assert!(figure(&mut cluster.connect_primary(), "client_memory_shortages") > 0);
    assert_bounded(&cluster);
}

#[test]
fn a_node_of_one_gibibyte_takes_a_block_of_a_million_writes() {
    const COUNT: usize = 1_000_000;
    let cluster = Cluster::start_with(2, &["--memory", "1GiB"]);
    let mut primary = cluster.connect_primary();
    let sets: String = (0..COUNT).map(|n| format!("SET k{n:09} 0123456789\r\n")).collect();
    primary.queue("MULTI").queue_raw(sets).queue("EXEC");
    (0..=COUNT).for_each(|_| assert_eq!(primary.receive().code(), ""));
    assert_eq!(primary.receive().list().len(), COUNT);
}

/// On a node of this size, the allocator keeps what is freed until it is told to purge.
#[test]
fn what_a_burst_leaves_beyond_the_bound_is_given_back() {
    let cluster = Cluster::start_with(2, &["--memory", "1GiB"]);
    let (node, bound) = (cluster.primary(), 1024 * MIB * 11 / 10 + 200 * MIB);
    let (mut primary, value) = (cluster.connect(node), vec![b'x'; MIB]);
    wait_until("a burst has taken the full node past its bound", || {
        for key in 0..1024 {
            write(&mut primary, &[b"SET", key.to_string().as_bytes(), &value]);
        }
        drop([open_block(&cluster, 40), open_block(&cluster, 270)]);
        cluster.peak_memory(node) as usize > bound
    });
    let status = format!("/proc/{}/status", cluster.pid(node).as_raw_nonzero());
    wait_until("the node is within its bound, and out of its margin", || {
        let status = std::fs::read_to_string(&status).unwrap();
        let kib = status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1);
        kib.unwrap().parse::<usize>().unwrap() << 10 < bound - 64 * MIB
    });
}
