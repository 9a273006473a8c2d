//! Messages go through the log: to every node, in one order, and only once they are committed.

use crate::common::{Cluster, Connection, wait_until};
use crate::{noise, write};

fn subscriber(cluster: &Cluster, node: usize, request: &str) -> Connection {
    let mut connection = cluster.connect(node);
    assert_eq!(connection.ask(request).list()[2].int(), 1);
    connection
}

/// The text of the next message.
fn next_text(subscriber: &mut Connection) -> String {
    subscriber.receive().list().last().unwrap().to_string()
}

#[test]
fn every_node_delivers_concurrent_publishers_messages_in_one_order() {
    let cluster = Cluster::start(3);
    let requests = ["SUBSCRIBE news", "PSUBSCRIBE n?w[a-z]", "SUBSCRIBE news"];
    let mut subscribers = [0, 1, 2].map(|node| subscriber(&cluster, node, requests[node]));
    let mut publishers = [(); 4].map(|()| cluster.connect_primary());
    for (name, publisher) in publishers.iter_mut().enumerate() {
        (0..500).for_each(|number| _ = publisher.queue(&format!("PUBLISH news {name}:{number}")));
        publisher.flush().unwrap();
    }
    let heard = subscribers.each_mut().map(|it| Vec::from_iter((0..2000).map(|_| next_text(it))));
    assert!(heard[0] == heard[1] && heard[0] == heard[2]);
    for (name, publisher) in publishers.iter_mut().enumerate() {
        let own = heard[0].iter().filter_map(|text| text.strip_prefix(&format!("{name}:")));
        assert!(own.map(str::to_owned).eq((0..500).map(|number| number.to_string())));
        // Only the primary's own subscriber is counted.
        (0..500).for_each(|_| assert_eq!(publisher.receive().int(), 1));
    }
    assert_eq!(cluster.connect_backup().ask("PUBLISH news no").code(), "READONLY");
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_block_publishes_with_its_writes_or_not_at_all() {
    let cluster = Cluster::start(2);
    let (mut writer, mut reader) = (cluster.connect(0), cluster.connect(1));
    let mut listener = subscriber(&cluster, 1, "SUBSCRIBE changed");
    writer.pipeline(&["WATCH count", "SET count 0"]);
    assert_eq!(writer.pipeline(&["MULTI", "PUBLISH changed aborted", "EXEC"]).list()[2], "nil");
    for count in 1..=200 {
        writer.pipeline(&["MULTI", &format!("PUBLISH changed {count}"), "INCR count", "EXEC"]);
        assert_eq!(next_text(&mut listener), count.to_string());
        assert_eq!(reader.ask("GET count"), count.to_string());
    }
    writer.pipeline(&["MULTI", "PUBLISH changed a", "FLUSHALL", "PUBLISH changed b", "EXEC"]);
    assert_eq!([(); 2].map(|()| next_text(&mut listener)), ["a", "b"]);
}

#[test]
fn a_message_that_comes_during_a_slow_request_follows_its_reply() {
    let cluster = Cluster::start(2);
    let (mut publisher, mut listener) = (cluster.connect_primary(), cluster.connect_primary());
    let mut witness = subscriber(&cluster, cluster.primary(), "SUBSCRIBE news");
    listener.pipeline(&["HELLO 3", "SUBSCRIBE news"]);
    // The first reply leaves as the script moves to a thread of its own.
    listener.queue("PING").queue_words(&["EVAL", "while true do end", "0"]).flush().unwrap();
    assert_eq!(listener.receive(), "PONG");
    for text in ["first", "second"] {
        write(&mut publisher, &["PUBLISH", "news", text]);
        assert_eq!(next_text(&mut witness), text);
    }
    wait_until("the script is killed", || publisher.ask("SCRIPT KILL") == "OK");
    let heard = [(); 3].map(|()| listener.receive());
    let messages = Vec::from_iter(heard.into_iter().filter(|it| it.code().is_empty()));
    assert_eq!(messages, ["[message news first]", "[message news second]"]);
}

#[test]
fn on_the_primary_a_published_message_comes_before_a_later_ping_or_unsubscribe() {
    let cluster = Cluster::start(2);
    let (mut publisher, mut listener) = (cluster.connect_primary(), cluster.connect_primary());
    listener.ask("HELLO 3");
    for round in 0..100 {
        assert_eq!(listener.ask("SUBSCRIBE news"), "[subscribe news 1]");
        for (request, reply) in [("PING", "PONG"), ("UNSUBSCRIBE", "[unsubscribe news 0]")] {
            if round % 2 == 0 {
                assert_eq!(write(&mut publisher, &["PUBLISH", "news", "text"]).int(), 1);
            } else {
                listener.queue("CLIENT REPLY SKIP").queue("PUBLISH news text");
            }
            assert_eq!(listener.ask(request), "[message news text]");
            assert_eq!(listener.receive(), reply);
        }
    }
}

#[test]
fn on_a_backup_an_acknowledged_message_comes_before_the_end_of_its_subscription() {
    let cluster = Cluster::start(3);
    let (mut publisher, mut listener) = (cluster.connect_primary(), cluster.connect_backup());
    let ways = [
        ("SUBSCRIBE news", "PUBLISH", "UNSUBSCRIBE news", "[unsubscribe news 0]"),
        ("PSUBSCRIBE n*", "PUBLISH", "PUNSUBSCRIBE", "[punsubscribe n* 0]"),
        ("SSUBSCRIBE news", "SPUBLISH", "SUNSUBSCRIBE", "[sunsubscribe news 0]"),
        ("SUBSCRIBE news", "PUBLISH", "RESET", "RESET"),
    ];
    for (begin, publish, end, confirmation) in ways.repeat(5) {
        listener.ask(begin);
        write(&mut publisher, &[publish, "news", "text"]).int();
        assert_eq!(next_text(listener.queue(end)), "text", "{end}");
        assert_eq!(listener.receive(), confirmation);
    }
}

#[test]
fn a_node_that_cannot_tell_where_a_subscription_begins_or_ends_closes_the_connection() {
    let mut cluster = Cluster::start(2);
    let mut listener = subscriber(&cluster, 1, "SUBSCRIBE news");
    cluster.kill(0);
    assert_eq!(listener.ask("UNSUBSCRIBE").code(), "MASTERDOWN");
    assert_eq!(listener.read_to_end().unwrap(), "");

    cluster.kill(1);
    cluster.start_node(1);
    let mut listener = subscriber(&cluster, 1, "SUBSCRIBE +switch-master");
    assert_eq!(listener.ask("SUBSCRIBE news").code(), "LOADING");
    assert!(!listener.read_to_end().unwrap().contains("news"));
}

#[test]
fn a_ping_whose_reply_is_dropped_takes_no_message_with_it() {
    let cluster = Cluster::start(2);
    let mut listener = subscriber(&cluster, cluster.primary(), "SUBSCRIBE news");
    let mut publisher = cluster.connect_primary();
    listener.queue("CLIENT REPLY OFF");
    for first in (0..30_000).step_by(100) {
        let numbers = first..first + 100;
        numbers.clone().for_each(|number| _ = publisher.queue(&format!("PUBLISH news {number}")));
        // The feed is at work on the rest when the first is acknowledged.
        publisher.receive().int();
        listener.queue_raw("PING\r\n".repeat(500)).flush().unwrap();
        numbers.clone().skip(1).for_each(|_| _ = publisher.receive().int());
        numbers.for_each(|number| assert_eq!(next_text(&mut listener), number.to_string()));
    }
}

#[test]
fn a_burst_that_overfills_the_output_still_comes_before_a_later_unsubscribe() {
    let cluster = Cluster::start(2);
    let (mut listener, text) = (cluster.connect_primary(), "x".repeat(40_000));
    listener.ask("HELLO 3");
    for _ in 0..5 {
        assert_eq!(listener.ask("SUBSCRIBE news"), "[subscribe news 1]");
        for _ in 0..10 {
            listener.queue("CLIENT REPLY SKIP").queue(&format!("PUBLISH news {text}"));
        }
        let mut reply = listener.ask("UNSUBSCRIBE");
        for number in 0..10 {
            assert!(reply == &format!("[message news {text}]")[..], "message {number} is missing");
            reply = listener.receive();
        }
        assert_eq!(reply, "[unsubscribe news 0]");
    }
}

#[test]
fn a_slow_subscriber_that_joins_again_gets_nothing_of_its_old_subscription() {
    let cluster = Cluster::start(2);
    let (mut publisher, mut listener) =
        (cluster.connect(0), subscriber(&cluster, 0, "SUBSCRIBE small"));
    assert_eq!(listener.ask("SUBSCRIBE large"), "[subscribe large 2]");
    let text = noise(0, 40_000);
    let mut publish = |rounds| {
        for _ in 0..rounds {
            write(&mut publisher, &[b"PUBLISH", &b"large"[..], &text]).int();
            assert_eq!(publisher.ask("PUBLISH small old").int(), 1);
        }
    };
    // More than the sockets hold. So the end of the subscription waits, and more is queued behind it.
    publish(200);
    listener.queue("UNSUBSCRIBE small").queue("SUBSCRIBE small").flush().unwrap();
    publish(50);
    let mut reply = listener.receive();
    while reply.list()[0] != "subscribe" {
        reply = listener.receive();
    }
    assert_eq!(publisher.ask("PUBLISH small new").int(), 1);
    while reply.list()[0] != "message" || reply.list()[1] != "small" {
        reply = listener.receive();
    }
    assert_eq!(reply, "[message small new]");
}

#[test]
fn a_message_waits_for_its_commit() {
    let mut cluster = Cluster::start(2);
    let (mut publisher, mut listener) =
        (cluster.connect(0), subscriber(&cluster, 0, "SUBSCRIBE news"));
    let mut observer = cluster.connect(0);
    let durable = |node: &mut Connection| node.ask("INFO").field("durable_position");
    let before = durable(&mut observer);
    cluster.pause(1);
    publisher.queue("PUBLISH news unsaved").flush().unwrap();
    // On a busy machine the lease may end first. The message is then refused, and not logged.
    let is_answered = || rustix::io::ioctl_fionread(publisher.socket()).unwrap() > 0;
    wait_until("it is logged", || durable(&mut observer) != before || is_answered());
    assert_eq!(listener.ask("PING"), "[pong ]");
    cluster.resume(1);
    if publisher.receive().code().is_empty() {
        assert_eq!(next_text(&mut listener), "unsaved");
    }
}

#[test]
fn a_subscriber_hears_each_message_once_through_failovers_and_a_restart_repeats_none() {
    let mut cluster = Cluster::start(3);
    let mut listener = subscriber(&cluster, 2, "SUBSCRIBE news");
    let mut publish_and_hear = |cluster: &Cluster, text: &str| {
        write(&mut cluster.connect_primary(), &["PUBLISH", "news", text]).int();
        assert_eq!(next_text(&mut listener), text);
    };
    publish_and_hear(&cluster, "first");
    cluster.admin("switchover", &["--to", "n2"]).success();
    publish_and_hear(&cluster, "promoted");
    cluster.admin("switchover", &["--to", "n0"]).success();
    publish_and_hear(&cluster, "demoted");
    cluster.kill(0);
    publish_and_hear(&cluster, "failed-over");

    // This one subscribes while its node is loading, and has the four messages still to replay.
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    cluster.start_node(1);
    let mut early = cluster.connect(1);
    early.queue("SUBSCRIBE news").flush().unwrap();
    cluster.start_all();
    if early.receive().code() == "LOADING" {
        early = subscriber(&cluster, 1, "SUBSCRIBE news");
    }
    write(&mut cluster.connect_primary(), &["PUBLISH", "news", "restarted"]).int();
    assert_eq!(next_text(&mut early), "restarted");
}

#[test]
fn a_subscriber_whose_node_is_rebuilt_is_disconnected() {
    let cluster = Cluster::start(3);
    let mut listener = subscriber(&cluster, 2, "SUBSCRIBE news");
    cluster.connect_primary().ask("PUBLISH news before");
    assert_eq!(next_text(&mut listener), "before");
    cluster.admin("rebuild", &["n2"]).success();
    assert_eq!(listener.read_to_end().unwrap(), "");
    cluster.wait_ready();
    let mut listener = subscriber(&cluster, 2, "SUBSCRIBE news");
    cluster.connect_primary().ask("PUBLISH news after");
    assert_eq!(next_text(&mut listener), "after");
}

#[test]
fn subscribers_that_do_not_read_are_disconnected_in_bounded_memory() {
    const MESSAGE_BYTES: usize = 1 << 20;
    let cluster = Cluster::start(2);
    let _deaf = [(); 40].map(|()| subscriber(&cluster, 1, "SUBSCRIBE large"));
    let (mut publisher, mut node) = (cluster.connect(0), cluster.connect(1));
    for seed in 0..200 {
        write(&mut publisher, &[b"PUBLISH", &b"large"[..], &noise(seed, MESSAGE_BYTES)]).int();
    }
    wait_until("they are gone", || node.ask("PUBSUB NUMSUB large") == "[large 0]");
    // A copy for each would be 8 GB.
    assert!(cluster.peak_memory(1) < 600 << 20, "{}", cluster.peak_memory(1));

    let mut listener = subscriber(&cluster, 1, "SUBSCRIBE huge");
    let text = noise(0, 40 * MESSAGE_BYTES);
    write(&mut publisher, &[b"PUBLISH", &b"huge"[..], &text]).int();
    assert!(listener.receive().list()[2].bytes() == text);
}

const SLOW_MESSAGES: usize = 100;
const SLOW_PATTERNS: usize = 1024;

fn slow_subscriber(cluster: &Cluster) -> Connection {
    let patterns = (0..SLOW_PATTERNS).map(|nth| format!(" *{}{nth}*", "a".repeat(500)));
    let mut slow = subscriber(cluster, 1, &format!("PSUBSCRIBE{}", String::from_iter(patterns)));
    (1..SLOW_PATTERNS).for_each(|_| assert_eq!(slow.receive().list()[0], "psubscribe"));
    slow
}

/// Publishes what takes the slow patterns about a minute, and then a `last` message for the `listener`.
fn keep_patterns_busy(cluster: &Cluster, listener: &mut Connection) {
    assert_eq!(listener.ask("SUBSCRIBE news").list()[1], "news");
    let mut publisher = cluster.connect(0);
    publisher.ask("PUBLISH news first");
    publisher.pipeline(&vec![format!("PUBLISH {} text", "a".repeat(1024)); SLOW_MESSAGES]);
    publisher.ask("PUBLISH news last").int();
    assert_eq!(next_text(listener), "first");
}

/// Whoever had to wait for one message at every twentieth subscription would hear the last before finishing.
/// Both have the patterns, so that neither is disconnected for delaying the other, however long this takes.
#[test]
fn slow_patterns_do_not_hold_up_other_subscriptions() {
    let cluster = Cluster::start(2);
    let (_slow, mut other) = (slow_subscriber(&cluster), slow_subscriber(&cluster));
    keep_patterns_busy(&cluster, &mut other);
    for count in (SLOW_PATTERNS + 2..).take(20 * SLOW_MESSAGES) {
        assert_eq!(
            other.ask(&format!("SUBSCRIBE {count}")),
            format!("[subscribe {count} {count}]")
        );
    }
}

/// The slow subscriber is disconnected after a second, so the last message may come among the confirmations.
#[test]
fn one_who_subscribes_beside_slow_patterns_gets_the_last_message() {
    let cluster = Cluster::start(2);
    let (slow, mut other) = (slow_subscriber(&cluster), cluster.connect(1));
    keep_patterns_busy(&cluster, &mut other);
    let (mut node, mut last) = (cluster.connect(1), None);
    for count in 2..2 + 20 * SLOW_MESSAGES {
        let mut reply = other.ask(&format!("SUBSCRIBE {count}"));
        if last.is_none() && reply.list()[0] == "message" {
            wait_until("the slow subscriber is gone", || node.ask("PUBSUB NUMPAT").int() == 0);
            last = Some(std::mem::replace(&mut reply, other.receive()));
        }
        assert_eq!(reply, format!("[subscribe {count} {count}]"));
    }
    drop(slow);
    assert_eq!(last.unwrap_or_else(|| other.receive()), "[message news last]");
}

/// It waits for the earlier messages, but would cost the connection if it waited for all those matches.
#[test]
fn a_subscription_can_be_ended_beside_slow_patterns() {
    let cluster = Cluster::start(2);
    let (_slow, mut other) = (slow_subscriber(&cluster), cluster.connect(1));
    keep_patterns_busy(&cluster, &mut other);
    assert_eq!(other.ask("SUBSCRIBE more"), "[subscribe more 2]");
    assert_eq!(other.ask("UNSUBSCRIBE more"), "[message news last]");
    assert_eq!(other.receive(), "[unsubscribe more 1]");
    let replies = other.pipeline(&["SUBSCRIBE more", "UNSUBSCRIBE more"].repeat(1000));
    for pair in replies.list().chunks(2) {
        assert_eq!(pair[0], "[subscribe more 2]");
        assert_eq!(pair[1], "[unsubscribe more 1]");
    }
}

#[test]
fn subscriptions_are_counted_listed_and_ended() {
    let cluster = Cluster::start(2);
    let (mut listener, mut other) = (cluster.connect(0), cluster.connect(0));
    let confirmations = listener.pipeline(&["SUBSCRIBE a", "PSUBSCRIBE a*", "SSUBSCRIBE a"]);
    assert_eq!(confirmations, "[[subscribe a 1] [psubscribe a* 2] [ssubscribe a 1]]");
    let questions =
        ["CHANNELS", "CHANNELS b*", "NUMPAT", "NUMSUB a b", "SHARDCHANNELS", "SHARDNUMSUB a"];
    let questions = questions.map(|it| format!("PUBSUB {it}"));
    assert_eq!(other.pipeline(&questions), "[[a] [] 1 [a 1 b 0] [a] [a 1]]");
    assert_eq!(other.pipeline(&["PUBLISH a 1", "SPUBLISH a 2", "PUBLISH b 3"]), "[2 1 0]");
    for expected in ["[message a 1]", "[pmessage a* a 1]", "[smessage a 2]"] {
        assert_eq!(listener.receive(), expected);
    }
    assert_eq!(listener.pipeline(&["UNSUBSCRIBE", "RESET"]), "[[unsubscribe a 1] RESET]");
    assert_eq!(other.pipeline(&questions), "[[] [] 0 [a 0 b 0] [] [a 0]]");
    assert_eq!(other.ask("PUBLISH a 4").int(), 0);
    assert_eq!(listener.ask("PING"), "PONG");
}

#[test]
fn what_could_never_be_delivered_is_refused() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    let (long, many) = ("c".repeat(1025), Vec::from_iter((0..1025).map(|it| it.to_string())));
    for request in [
        "PUBLISH +switch-master forged",
        &format!("SUBSCRIBE {long}"),
        &format!("PUBLISH {long} text"),
        &format!("PSUBSCRIBE {}", many.join(" ")),
    ] {
        assert_eq!(client.ask(request).code(), "ERR", "{request}");
    }
    assert_eq!(client.ask("PING"), "PONG");
}
