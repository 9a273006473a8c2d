//! Client tracking: a cache that heeds its invalidations never keeps an old value.

use std::collections::HashMap;

use crate::common::{Cluster, Connection, Value, wait_until};
use crate::write;

fn tracker(cluster: &Cluster, node: usize, options: &str) -> Connection {
    let mut connection = cluster.connect(node);
    connection.ask("HELLO 3");
    assert_eq!(connection.ask(format!("CLIENT TRACKING ON {options}").trim()), "OK");
    connection
}

/// The invalidations that come before the reply to a `PING`.
fn pushes(connection: &mut Connection) -> Value {
    connection.queue("PING");
    let replies = std::iter::repeat_with(|| connection.receive()).take_while(|it| *it != "PONG");
    Value::List(replies.map(|push| push.list()[1].clone()).collect())
}

#[test]
fn on_the_primary_an_invalidation_comes_before_any_reply_that_follows_the_write() {
    let cluster = Cluster::start(2);
    let mut writer = cluster.connect_primary();
    for (options, reads, writes, expected) in [
        ("", "MGET a b", "INCR a; INCR a; INCR c", "[[a]]"),
        ("", "EVAL return(redis.call('get','a')) 0", "INCR a", "[[a]]"),
        ("", "MULTI; GET a; SELECT 1; GET b; EXEC", "INCR b; INCR a", "[[a]]"),
        ("", "GET a", "SWAPDB 0 1; FLUSHALL", "[nil nil]"),
        (
            "OPTIN",
            "GET a; CLIENT CACHING YES; MULTI; GET b; EXEC; GET c",
            "MSET a 1 b 1 c 1",
            "[[b]]",
        ),
        (
            "OPTOUT",
            "CLIENT CACHING NO; GET a; CLIENT CACHING NO; PING; GET b",
            "INCR a; INCR b",
            "[[b]]",
        ),
        ("OPTOUT", "CLIENT CACHING NO; MGET; GET a", "INCR a", "[[a]]"),
        ("OPTOUT", "CLIENT CACHING NO; UNKNOWN; GET a", "INCR a", "[[a]]"),
        ("OPTOUT", "CLIENT CACHING NO; CLIENT ID; GET a", "INCR a", "[]"),
        (
            "",
            "SADD ids 1; SORT_RO ids BY rank* GET name*",
            "INCR rank1; INCR name1",
            "[[rank1] [name1]]",
        ),
        ("NOLOOP", "MGET a b; INCR a; INCR b", "INCR b", "[[b]]"),
        ("", "GET a; RESET; HELLO 3", "INCR a", "[]"),
    ] {
        let mut reader = tracker(&cluster, cluster.primary(), options);
        reader.pipeline(&Vec::from_iter(reads.split("; ")));
        writes.split("; ").for_each(|request| _ = writer.ask(request));
        assert_eq!(pushes(&mut reader), expected, "{options}: {reads}");
    }
    let mut own = tracker(&cluster, cluster.primary(), "");
    assert_eq!(
        [own.ask("GET own"), own.ask("SET own v"), pushes(&mut own)],
        ["nil", "OK", "[[own]]"]
    );
    own.pipeline(&["MULTI", "GET own", "DEL own", "EXEC"]);
    assert_eq!(pushes(&mut own), "[[own]]");

    // This block's thread also serves another tracked client.
    let mut waiter = tracker(&cluster, cluster.primary(), "");
    waiter.queue("BLPOP q 0").flush().unwrap();
    wait_until("it waits", || writer.ask("INFO clients").field("blocked_clients") == "1");
    own.pipeline(&["MULTI", "GET own", "RPUSH q job", "EXEC"]);
    writer.ask("SET own v");
    assert_eq!(pushes(&mut own), "[[own]]");
}

#[test]
fn a_long_reply_does_not_part_a_write_from_its_invalidation() {
    let cluster = Cluster::start(2);
    let (mut own, long) = (tracker(&cluster, cluster.primary(), ""), "v".repeat(100_000));
    write(&mut own, &["SET", "own", &long]);
    own.ask("STRLEN own");
    assert!(own.queue("SET own short GET").ask("PING") == long);
    assert_eq!([own.receive(), own.receive()], ["[invalidate [own]]", "PONG"]);
}

#[test]
fn a_read_that_has_waited_is_tracked_from_its_reply_on() {
    // The writer's requests then use the thread that has gathered the reader's keys.
    let cluster = Cluster::start_with(2, &["--threads", "1"]);
    let [mut writer, mut reader] = [""; 2].map(|it| tracker(&cluster, cluster.primary(), it));
    reader.queue("XREAD BLOCK 0 STREAMS s 0").flush().unwrap();
    wait_until("it waits", || writer.ask("INFO clients").field("blocked_clients") == "1");
    writer.ask("XADD s 1 f v");
    assert_eq!(reader.receive(), "[s [[1-0 [f v]]]]");
    writer.ask("XADD s 2 f v");
    assert_eq!(pushes(&mut reader), "[[s]]");
}

#[test]
fn prefixes_redirection_and_expiry_work_on_every_node() {
    let cluster = Cluster::start(2);
    let mut writer = tracker(&cluster, cluster.primary(), "BCAST NOLOOP PREFIX user:");
    for node in 0..2 {
        let mut listener = cluster.connect(node);
        // Otherwise a backup may yet announce the last round's write.
        crate::after(&mut writer, &mut listener, "EXISTS user:1");
        let id = listener.ask("CLIENT ID");
        listener.ask("SUBSCRIBE __redis__:invalidate");
        let mut source =
            tracker(&cluster, node, &format!("BCAST PREFIX user: PREFIX t REDIRECT {id}"));
        writer.ask("MSET user:1 a other b user:2 c");
        assert_eq!(listener.receive(), "[message __redis__:invalidate [user:1 user:2]]");
        cluster.connect_primary().ask("FLUSHALL");
        assert_eq!(
            [listener.receive(), writer.receive()],
            ["[message __redis__:invalidate nil]", "[invalidate nil]"]
        );
        writer.ask("SET token v PX 200");
        assert_eq!(
            [listener.receive(), listener.receive()],
            ["[message __redis__:invalidate [token]]"; 2]
        );
        drop(listener);
        wait_until("it has closed", || {
            source.ask("CLIENT TRACKINGINFO").to_string().contains("broken")
        });
        writer.ask("SET user:1 v");
        assert_eq!(source.receive(), format!("[tracking-redir-broken {id}]"));
    }
    cluster.connect_primary().ask("SET user:3 v");
    assert_eq!(writer.receive(), "[invalidate [user:3]]");
}

/// A connection with a cache in front of it.
struct Cache {
    connection: Connection,
    values: HashMap<String, Value>,
}

impl Cache {
    fn ask(&mut self, request: &str) -> Value {
        self.connection.queue(request);
        loop {
            match self.connection.receive() {
                Value::List(push) if push[1] == "nil" => self.values.clear(),
                Value::List(push) => {
                    push[1].list().iter().for_each(|key| _ = self.values.remove(&key.to_string()))
                }
                reply => return reply,
            }
        }
    }

    fn get(&mut self, key: &str) -> Value {
        let value =
            self.values.get(key).cloned().unwrap_or_else(|| self.ask(&format!("GET {key}")));
        self.values.extend(value.code().is_empty().then(|| (key.to_owned(), value.clone())));
        value
    }

    /// Waits until it has `value` for `key`. That is for ever if an invalidation was lost.
    fn wait_for(&mut self, key: &str, value: &str) {
        let mut has_it = || (0..20).any(|_| self.ask("PING") == "PONG" && self.get(key) == value);
        wait_until("the cache has the new value", &mut has_it);
    }
}

#[test]
fn a_cache_never_misses_its_own_write_among_those_of_others() {
    const CLIENTS: usize = 8;
    let cluster = Cluster::start_with(2, &["--threads", "4"]);
    std::thread::scope(|threads| {
        for me in 0..CLIENTS {
            let connection = tracker(&cluster, cluster.primary(), "");
            let mut cache = Cache { connection, values: HashMap::new() };
            threads.spawn(move || {
                for round in 0..300 {
                    for key in [&format!("user{me}"), "shared"] {
                        let (written, _) = (cache.ask(&format!("INCR {key}")), cache.ask("PING"));
                        if let (Value::Int(written), read @ Value::Text(_)) =
                            (written, cache.get(key))
                        {
                            assert!(read.int() >= written, "{key}: wrote {written}, read {read}");
                        }
                    }
                    cache.get(&format!("user{}", round % CLIENTS));
                }
            });
        }
    });
}

#[test]
fn reads_that_race_with_writes_miss_no_invalidation_through_changes_of_role_and_a_rebuild() {
    let cluster = Cluster::start(3);
    let cache = |node, options| Cache {
        connection: tracker(&cluster, node, options),
        values: HashMap::new(),
    };
    let (mut lasting, mut count) = ([cache(2, ""), cache(2, "BCAST")], 0);
    for (command, words) in
        [("switchover", &["--to", "n1"][..]), ("rebuild", &["n2"]), ("switchover", &["--to", "n2"])]
    {
        cluster.admin(command, words).success();
        cluster.wait_ready();
        let (mut writer, mut on_primary) =
            (cluster.connect_primary(), cache(cluster.primary(), ""));
        for _ in 0..150 {
            count += 1;
            let (fresh, value) = (format!("fresh{count}"), count.to_string());
            let request = ["MSET", "hot", &value, &fresh, &value];
            std::thread::scope(|threads| {
                threads.spawn(|| write(&mut writer, &request));
                for cache in lasting.iter_mut().chain([&mut on_primary]) {
                    threads.spawn(|| [&fresh, "hot"].map(|key| cache.wait_for(key, &value)));
                }
            });
        }
    }
}

#[test]
fn a_backup_that_loses_its_primary_empties_its_clients_caches() {
    let mut cluster = Cluster::start(2);
    let mut readers = ["", "BCAST"].map(|options| tracker(&cluster, 1, options));
    readers.iter_mut().for_each(|reader| assert_eq!(reader.ask("GET k"), "nil"));
    // With no coordinator either, it cannot take over.
    cluster.pause(0);
    std::fs::rename(cluster.dir().join("coordinator"), cluster.dir().join("away")).unwrap();
    readers.iter_mut().for_each(|reader| assert_eq!(reader.receive(), "[invalidate nil]"));
}

#[test]
fn a_primary_that_loses_its_lease_empties_every_cache_whatever_waits_for_a_commit() {
    let mut cluster = Cluster::start(2);
    let [mut writer, mut reader, listener] = ["", "", "BCAST"].map(|it| tracker(&cluster, 0, it));
    assert_eq!([writer.ask("GET k"), reader.ask("GET k")], ["nil"; 2]);
    cluster.pause(1);
    writer.queue("SET k unsaved").flush().unwrap();
    for mut client in [reader, listener, writer] {
        // On a busy machine the lease may end first. The write is then refused.
        let mut heard = std::iter::repeat_with(|| client.receive());
        assert_eq!(heard.find(|it| it.code() != "NOREPLICAS").unwrap(), "[invalidate nil]");
    }
}

#[test]
fn a_listener_that_reads_on_other_connections_hears_that_its_node_is_stale() {
    let mut cluster = Cluster::start(2);
    let mut listener = tracker(&cluster, 1, "BCAST");
    cluster.pause(0);
    std::fs::rename(cluster.dir().join("coordinator"), cluster.dir().join("away")).unwrap();
    assert_eq!(listener.receive(), "[invalidate nil]");
}

#[test]
fn prefixes_count_towards_the_clients_budget() {
    let cluster = Cluster::start(2);
    let mut observer = cluster.connect(1);
    let mut used =
        || observer.ask("INFO memory").field("mem_clients_normal").parse::<usize>().unwrap();
    let mut listener = tracker(&cluster, 1, "BCAST PREFIX first");
    for nth in 0..1000 {
        assert_eq!(listener.ask(&format!("CLIENT TRACKING ON BCAST PREFIX {nth:01000}")), "OK");
    }
    assert!(used() > 1_000_000);
    listener.ask("CLIENT TRACKING OFF");
    wait_until("they are given back", || used() == 0);
}

#[test]
fn a_full_table_invalidates_keys_early() {
    const KEYS: usize = 100_000;
    let cluster = Cluster::start_with(2, &["--memory", "128MiB"]);
    let (mut reader, mut invalidated) = (tracker(&cluster, 1, ""), 0);
    for first in (0..KEYS).step_by(100) {
        reader.queue(
            &(first..first + 100)
                .fold("EXISTS".to_owned(), |request, key| format!("{request} {key}")),
        );
        invalidated +=
            std::iter::repeat_with(|| reader.receive()).take_while(|it| *it != "0").count();
    }
    invalidated += pushes(&mut reader).list().len();
    let tracked: usize = reader.ask("INFO stats").field("tracking_total_items").parse().unwrap();
    assert!(tracked < KEYS / 2 && tracked + invalidated == KEYS, "{tracked} and {invalidated}");
    drop(reader);
    wait_until("the table is empty", || {
        cluster.connect(1).ask("INFO stats").field("tracking_total_items") == "0"
    });
}

#[test]
fn a_read_that_once_repeats_cannot_stay_in_a_cache() {
    let cluster = Cluster::start(2);
    let first = ["ONCE c 1 SET a old", "ONCE c 2 GET a", "SET a new"];
    assert_eq!(cluster.connect_primary().pipeline(&first), "[OK old OK]");
    let reader = &mut tracker(&cluster, cluster.primary(), "");
    assert_eq!([reader.ask(first[0]), pushes(reader)], ["OK", "[]"]);
    assert_eq!([reader.ask(first[1]), pushes(reader)], ["old", "[nil]"]);
}
