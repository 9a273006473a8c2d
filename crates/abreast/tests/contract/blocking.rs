//! Blocking commands: who is served, in what order, and what a failover does to them.

use std::collections::HashSet;
use std::net::Shutdown;
use std::time::Instant;

use crate::common::{Cluster, Connection, Value, wait_until};
use crate::{after, noise, write};

pub(crate) fn wait_for_blocked(observer: &mut Connection, count: usize) {
    let blocked = |node: &mut Connection| node.ask("INFO clients").field("blocked_clients");
    wait_until("they are blocked", || blocked(observer) == count.to_string());
}

/// Connections to the primary that have sent these requests, and blocked in this order.
pub(crate) fn blocked<const N: usize>(cluster: &Cluster, requests: [&str; N]) -> [Connection; N] {
    let (mut observer, mut count) = (cluster.connect_primary(), 0);
    requests.map(|request| {
        let mut connection = cluster.connect_primary();
        connection.queue(request).flush().unwrap();
        count += 1;
        wait_for_blocked(&mut observer, count);
        connection
    })
}

#[test]
fn waiters_are_served_in_order_of_arrival_and_each_by_one_record() {
    let cluster = Cluster::start(2);
    let requests =
        ["BLPOP other q q 0", "AT 0 0 BLMPOP 0 1 q LEFT COUNT 2", "BLMOVE q to LEFT LEFT 0"];
    let [first, second, third] = requests;
    let mut waiters = blocked(&cluster, ["BZPOPMIN q 0", first, second, third, "BRPOP to 0"]);
    let mut writer = cluster.connect_primary();
    // Neither of these leaves a list.
    writer.pipeline(&["MULTI", "RPUSH q gone", "DEL q", "EXEC", "SET q text", "DEL q"]);
    let pushed_at = writer.ask("AT 0 0 RPUSH q a b c d e").list()[0].int();
    assert_eq!(waiters[1].receive(), "[q a]");
    let wrapped = waiters[2].receive();
    assert!(wrapped.list()[0].int() >= pushed_at + 2 && wrapped.list()[1] == "[q [b c]]");
    assert_eq!([waiters[3].receive(), waiters[4].receive()], ["d", "[to d]"]);
    assert_eq!(after(&mut waiters[4], &mut cluster.connect_backup(), "LRANGE q 0 -1"), "[e]");
    writer.pipeline(&["ZADD z 1.5 m", "RENAME z q"]);
    assert_eq!(waiters[0].receive(), "[q m 1.5]");
}

#[test]
fn a_push_is_answered_only_once_the_pops_that_it_led_to_can_be_read() {
    let cluster = Cluster::start(2);
    let moves: [String; 40] = std::array::from_fn(|n| format!("BRPOPLPUSH q{n} q{} 0", n + 1));
    let _waiters = blocked(&cluster, moves.each_ref().map(String::as_str));
    let mut writer = cluster.connect_primary();
    assert_eq!(writer.ask("RPUSH q0 job"), "1");
    assert_eq!(writer.ask("LRANGE q40 0 -1"), "[job]");
}

#[test]
fn of_keys_that_are_filled_together_a_waiter_gets_the_one_that_it_named_first() {
    let cluster = Cluster::start(2);
    let mut waiters = blocked(&cluster, ["BLPOP high low 0"; 3]);
    cluster.connect_primary().pipeline(&["MULTI", "RPUSH low c d", "RPUSH high a b", "EXEC"]);
    assert_eq!(waiters.each_mut().map(|it| it.receive()), ["[high a]", "[high b]", "[low c]"]);
}

#[test]
fn a_waiter_gets_its_first_key_even_from_behind_another_waiter() {
    let cluster = Cluster::start(2);
    let mut writer = cluster.connect_primary();
    let read = "XREADGROUP GROUP g c COUNT 1 BLOCK 0 STREAMS";
    for (first, second, add) in [
        ("BLPOP high 0", "BLPOP high low 0", "RPUSH key item"),
        ("BZPOPMIN high 0", "BZMPOP 0 2 high low MIN", "ZADD key 1 item"),
        (&format!("{read} high >"), &format!("{read} high low > >"), "XADD key * f item"),
        // This one is too long for the writer's thread, which goes on to the second.
        (&format!("BLPOP high {}0", "other ".repeat(600)), "BLPOP high low 0", "RPUSH key item"),
    ] {
        for key in ["high", "low"].iter().filter(|_| first.starts_with(read)) {
            writer.ask(&format!("XGROUP CREATE {key} g $ MKSTREAM"));
        }
        let mut waiters = blocked(&cluster, [first, second]);
        let [a, b, c] = [("low", "a"), ("high", "b"), ("high", "c")]
            .map(|(key, item)| add.replace("key", key).replace("item", item));
        writer.pipeline(&["MULTI", &a, &b, &c, "EXEC"]);
        assert_eq!(
            waiters.each_mut().map(|it| it.receive().to_string().contains("high")),
            [true; 2],
            "{add}"
        );
        writer.ask("DEL high low");
    }
}

#[test]
fn a_newcomer_waits_for_the_rest_of_its_first_key_however_short_its_timeout() {
    let cluster = Cluster::start(2);
    let [mut waiter] = blocked(&cluster, [&format!("BLPOP high {}0", "other ".repeat(600))]);
    let requests = ["RPUSH low c", "RPUSH high a b", "BLPOP high low 0.001"];
    let began = Instant::now();
    let reply = cluster.connect_primary().pipeline(&requests).list()[2].clone();
    assert!(reply == "[high b]" || reply == "nil" && began.elapsed().as_secs() >= 1, "{reply}");
    assert_eq!(waiter.receive(), "[high a]");
}

#[test]
fn a_group_that_is_named_like_a_type_has_its_own_queue() {
    let cluster = Cluster::start(2);
    let (_pops, mut writer) =
        (blocked(&cluster, ["BLPOP q 0", "BZPOPMIN q 0"]), cluster.connect_primary());
    for (group, id) in [("list", "1-0"), ("zset", "2-0")] {
        let mut reader = cluster.connect_primary();
        reader.ask(&format!("XGROUP CREATE q {group} $ MKSTREAM"));
        reader.queue(&format!("XREADGROUP GROUP {group} c BLOCK 0 STREAMS q >")).flush().unwrap();
        wait_for_blocked(&mut writer, 3);
        writer.ask(&format!("XADD q {id} f v"));
        assert_eq!(reader.receive(), format!("[[q [[{id} [f v]]]]]"));
    }
}

/// With a turn for each of its keys, the flushes would keep it from ever reaching the last.
#[test]
fn a_waiter_for_thousands_of_keys_is_served_among_flushes() {
    let cluster = Cluster::start(2);
    let keys = Vec::from_iter((0..4000).map(|nth| format!("q{nth}"))).join(" ");
    let [mut waiter] = blocked(&cluster, [&format!("BLPOP {keys} 0")]);
    let (mut writer, mut flusher) = (cluster.connect_primary(), cluster.connect_primary());
    let mut flush = || flusher.pipeline(&["SELECT 9", "SET k v", "FLUSHDB"]);
    writer.ask("SET kept v");
    flush();
    writer.ask("RPUSH q3999 job");
    wait_until("it is served", || {
        flush();
        writer.ask("LLEN q3999") == "0"
    });
    assert_eq!(waiter.receive(), "[q3999 job]");
}

#[test]
fn a_wait_ends_by_its_timeout_or_by_unblock_and_never_begins_in_a_block_or_a_script() {
    let cluster = Cluster::start(2);
    let (mut client, mut admin) = (cluster.connect_primary(), cluster.connect_primary());
    assert_eq!(client.pipeline(&["SET k v", "BLPOP q 0.01", "GET k"]), "[OK nil v]");
    assert_eq!(client.pipeline(&["MULTI", "BLPOP q 0", "EXEC"]).list()[2], "[nil]");
    assert_eq!(client.ask("EVAL return(redis.call('bzpopmin','q',0)) 0"), "nil");
    assert_eq!(cluster.connect_backup().ask("BLPOP q 0").code(), "READONLY");
    assert_eq!(client.ask(&format!("BLPOP {}0", "q ".repeat(4097))).code(), "ERR");
    let id = client.ask("CLIENT ID");
    for (reason, reply) in
        [("TIMEOUT", "nil"), ("ERROR", "-UNBLOCKED client unblocked via CLIENT UNBLOCK")]
    {
        assert_eq!(admin.ask(&format!("CLIENT UNBLOCK {id}")), "0");
        client.queue("BRPOP q 0").flush().unwrap();
        wait_for_blocked(&mut admin, 1);
        assert_eq!(admin.ask(&format!("CLIENT UNBLOCK {id} {reason}")), "1");
        assert_eq!(client.receive(), reply);
    }
}

#[test]
fn a_client_that_has_gone_takes_nothing() {
    let cluster = Cluster::start(2);
    let [closed, half_closed, mut talkative, mut last] = blocked(&cluster, ["BLPOP q 0"; 4]);
    drop(closed);
    half_closed.socket().shutdown(Shutdown::Write).unwrap();
    // The end of this one's input lies behind more than the node reads while it waits.
    talkative.queue(&format!("ECHO {}", "x".repeat(40_000))).flush().unwrap();
    drop(talkative);
    let mut writer = cluster.connect_primary();
    wait_for_blocked(&mut writer, 1);
    writer.ask("RPUSH q a b");
    assert_eq!([last.receive(), last.ask("LRANGE q 0 -1")], ["[q a]", "[b]"]);
}

#[test]
fn large_elements_keep_their_order_and_a_newcomer_does_not_overtake() {
    let cluster = Cluster::start(2);
    let (mut waiters, mut writer) =
        (blocked(&cluster, ["BLPOP q 0"; 3]), cluster.connect_primary());
    let elements = [(0, 6 << 20), (1, 9), (2, 6 << 20), (3, 9)].map(|(seed, len)| noise(seed, len));
    let words = [b"RPUSH".to_vec(), b"q".to_vec()].into_iter().chain(elements.clone());
    assert_eq!(writer.queue_words(&Vec::from_iter(words)).queue("BLPOP q 0").receive(), "4");
    for (connection, element) in waiters.iter_mut().chain([&mut writer]).zip(elements) {
        assert!(connection.receive().list()[1].bytes() == element);
    }
}

#[test]
fn a_waiter_stays_with_its_database_through_flushes_and_swaps() {
    let cluster = Cluster::start(2);
    let (mut waiters, mut writer) =
        (blocked(&cluster, ["BLPOP q 0"; 3]), cluster.connect_primary());
    writer.pipeline(&["SET k v", "SELECT 1", "SET k v", "RPUSH q swapped", "SWAPDB 0 1"]);
    assert_eq!(waiters[0].receive(), "[q swapped]");
    writer.pipeline(&["RPUSH q moved", "SELECT 0", "FLUSHDB", "SELECT 1", "MOVE q 0"]);
    assert_eq!(waiters[1].receive(), "[q moved]");
    writer.pipeline(&[
        "FLUSHALL",
        "EVAL redis.call('select',0);redis.call('rpush','q','scripted') 0",
    ]);
    assert_eq!(waiters[2].receive(), "[q scripted]");
}

#[test]
fn a_demoted_primary_releases_its_waiters() {
    let cluster = Cluster::start(3);
    let [mut waiter] = blocked(&cluster, ["BLMOVE q taken LEFT LEFT 0"]);
    cluster.admin("switchover", &[]).success();
    assert!(waiter.read_to_end().unwrap().starts_with("-UNBLOCKED force unblock"));
    let mut writer = cluster.connect_primary();
    assert_eq!([write(&mut writer, &["RPUSH", "q", "a"]), writer.ask("LLEN q")], ["1", "1"]);
}

/// Short timeouts race with pushes, until the primary is killed.
#[test]
fn no_acknowledged_job_is_lost_or_given_out_twice() {
    let mut cluster = Cluster::start(3);
    let until_it_fails = |request: Box<dyn Fn(usize) -> String + Send>| {
        let mut connection = cluster.connect_primary();
        let replies = (0..).map_while(move |number| connection.try_ask(&request(number)).ok());
        std::thread::spawn(|| Vec::from_iter(replies))
    };
    let workers = ["0", "0", "0.001", "0.001", "0.002", "0.003"].map(|timeout| {
        until_it_fails(Box::new(move |_| format!("BLMOVE jobs taken LEFT RIGHT {timeout}")))
    });
    let producers =
        [0, 1, 2].map(|name| until_it_fails(Box::new(move |n| format!("RPUSH jobs {name}:{n}"))));
    let mut observer = cluster.connect_primary();
    wait_until("many are taken", || matches!(observer.ask("LLEN taken"), Value::Int(2000..)));
    cluster.kill(cluster.primary());
    let mut survivor = cluster.connect_primary();
    write(&mut survivor, &["SET", "k", "v"]);
    let [jobs, taken] = ["jobs", "taken"].map(|key| {
        Vec::from_iter(
            survivor.ask(&format!("LRANGE {key} 0 -1")).list().iter().map(Value::to_string),
        )
    });
    let kept: HashSet<_> = jobs.iter().chain(&taken).collect();
    assert_eq!(kept.len(), jobs.len() + taken.len());
    for (name, producer) in producers.into_iter().enumerate() {
        for (number, reply) in producer.join().unwrap().into_iter().enumerate() {
            assert!(!reply.code().is_empty() || kept.contains(&format!("{name}:{number}")));
        }
    }
    let mut unclaimed: HashSet<_> = taken.iter().collect();
    let in_flight = workers.len();
    for reply in workers.into_iter().flat_map(|worker| worker.join().unwrap()) {
        assert!(
            !matches!(reply, Value::Text(_)) || unclaimed.remove(&reply.to_string()),
            "{reply}"
        );
    }
    assert!(unclaimed.len() <= in_flight, "{unclaimed:?}");
}

#[test]
fn an_entry_goes_to_every_reader_and_to_the_longest_waiter_of_each_group() {
    let cluster = Cluster::start(2);
    let mut writer = cluster.connect_primary();
    writer.pipeline(&["XADD s 1 old 1", "XGROUP CREATE s g $", "XGROUP CREATE s h $"]);
    let [mut reader, mut ann, mut bob, mut cy, mut other] = blocked(
        &cluster,
        [
            "XREAD BLOCK 0 STREAMS absent s $ $",
            "XREADGROUP GROUP g ann BLOCK 0 STREAMS s >",
            "XREADGROUP GROUP g bob BLOCK 0 STREAMS s >",
            "XREADGROUP GROUP g cy BLOCK 0 STREAMS s >",
            "XREADGROUP GROUP h di BLOCK 0 STREAMS s >",
        ],
    );
    let mut backup = cluster.connect_backup();
    assert_eq!(after(&mut writer, &mut backup, "XLEN s"), "1");
    backup.queue("XREAD BLOCK 0 STREAMS s $").flush().unwrap();
    wait_for_blocked(&mut cluster.connect_backup(), 1);
    writer.ask("XADD s 2 n 2");
    for served in [&mut reader, &mut backup, &mut ann, &mut other] {
        assert_eq!(served.receive(), "[[s [[2-0 [n 2]]]]]");
    }
    writer.ask("XADD s 3 n 3");
    assert_eq!(bob.receive(), "[[s [[3-0 [n 3]]]]]");
    assert_eq!(after(&mut bob, &mut backup, "XPENDING s g"), "[2 2-0 3-0 [[ann 1] [bob 1]]]");
    writer.ask("XGROUP DESTROY s g");
    assert_eq!(cy.receive().code(), "NOGROUP");
    assert_eq!(writer.ask("XREAD BLOCK 10 STREAMS s $"), "nil");
}

#[test]
fn deleting_a_stream_releases_its_consumers_and_its_readers_wait_on() {
    let cluster = Cluster::start(2);
    let mut writer = cluster.connect_primary();
    writer.ask("XGROUP CREATE s g $ MKSTREAM");
    let requests = ["XREAD BLOCK 0 STREAMS s $", "XREADGROUP GROUP g ann BLOCK 0 STREAMS s >"];
    let [mut reader, mut consumer] = blocked(&cluster, requests);
    writer.ask("SET s text");
    assert_eq!(consumer.receive(), "-UNBLOCKED the stream key no longer exists");
    writer.pipeline(&["DEL s", "XADD s 1 n 1"]);
    assert_eq!(reader.receive(), "[[s [[1-0 [n 1]]]]]");
}
